# The baseline

`baseline` is cc46aab. It ran `farsnap lab burst --files 50M` on an otherwise idle 32-core AMD EPYC virtual machine with
125 GB, once for each row. No run had a wrong answer.

| Flags | Job p99 | p50 | Scan | Seed | 3M diff | Seed of the run |
|---|---|---|---|---|---|---|
| `--workers 20 --mounts 20 --threads 32` | 55.0 s (70.7 with the wait for the diff) | 55.0 | 19.2 | 22.3 | 59.0 | 3380308997 |
| `--workers 300 --look-ahead` | 112 s | 111 | 18.3 | 19.1 | 40.3 | 989338352 |
| `--workers 1500 --look-ahead --threads 16`, `GOMEMLIMIT=5600MiB` | 582 s | 502 | 29.0 | 26.3 | 40.2 | 2626309357 |
| `--workers 1500 --look-ahead --threads 32 --store-capacity 3GB` | Failed | 641 | 10.7 | 16.4 | 38.2 | 95619246 |

In the failed run two of 16 client processes vanished with 188 workers. The largest of the rest had 9.3 GB, so memory
probably ran out; the kernel's log wasn't kept. Three more workers hadn't got their first 4 MiB when the 13 minutes ended.

CPU limited the complete 1,500-client run: 12,354 core-seconds in the clients, 3,825 in the stores and 1,418 in the
catalogs, for 30 million files. Its first 4 MiB took up to 181 s.

Timed alternately with 599abd1, 300 clients with look-ahead took 103.1, 91.6 and 85.8 s against 44.0, 40.3 and 50.2 s,
and the clients' CPU time fell from 1,569 to 2,019 core-seconds to 832 to 980. The cold import was also timed
alternately; other rows weren't. On the way, b98696a gave 80.6 s for 300 clients, while the host withheld CPU, and
204 s for 1,500.
