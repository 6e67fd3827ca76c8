# Which codec seals a block

A shared block is sealed once, then sent to and unpacked by 1,500 workers, so ratio and decoding
count for more than encoding. The data is every third block of a real Python environment: 7,327 under
32 KiB (43 MB) and 1,698 larger (262 MB). Speeds are MB/s on one core of a shared machine, one run.

| Codec | Small: ratio | encode | decode | Large: ratio | encode | decode |
|---|---|---|---|---|---|---|
| zstd fastest, one shared `Encoder` | 2.72 | 43 | 400 | 2.84 | 144 | 856 |
| **zstd fastest**, a warm encoder | 2.72 | 105 | 373 | 2.84 | 189 | 896 |
| zstd default, shared | 2.86 | 25 | 365 | 2.98 | 79 | 889 |
| **zstd default**, warm | 2.86 | 58 | 381 | 2.98 | 130 | 885 |
| zstd better, warm | 2.92 | 31 | 434 | 3.04 | 62 | 978 |
| S2 better | 2.31 | 25 | 998 | 2.37 | 283 | 1,018 |

S2 was expected to decode three times as fast. On the large blocks, which are 86% of the bytes, it was
15% faster (55% in an earlier run) for 26% more bytes on every hop, so zstd stayed. The better level
bought 2% for twice the CPU, and was replaced in 137d95f.

A shared `zstd.Encoder` hands out its 32 states in rotation, so each block met cold tables. Encoders of
one state in a `sync.Pool`, with the cheaper level, took one small file's median from 70 ms to 63 ms.

Noise is recognised from eight samples of 512 bytes, by how often two bytes are equal. Random data
that repeats itself within a block would compress and is missed.
