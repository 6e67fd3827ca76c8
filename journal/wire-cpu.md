# CPU per byte in gRPC over TLS

An 8 GB stream through the emulated link cost 9 CPU seconds a GB, for source, link and stores
together. AES was 0.6 of that. The profile showed one system call for each TLS record of 16 KiB and
the wake-ups that follow, 1 MiB zeroed by gRPC's pool for each message over 32 KiB, and copies made by
protobuf. The machine was shared and often saturated, so trust only the larger differences.

`BenchmarkRead` in `internal/wire`: CPU µs a call at both ends, 64 connections on 8 cores, two runs.

| Step, each on top of the last | 4 KiB | 256 KiB | 1 MiB |
|---|---|---|---|
| Stock gRPC, frames sent without a copy (c80badd) | 135, 138 | 788, 799 | 2,600, 2,708 |
| A pool that doesn't zero (2016d07) | 172, 126 | 835, 795 | 2,701, 2,707 |
| TLS records batched, 256 KiB buffers | 157, 126 | 801, 712 | 2,730, 3,184 |
| The same with 132 KiB (b4251a8) | 168, 137 | 842, 643 | 2,646, 2,503 |
| Frames received without a copy (6dce1cf) | 139, 138 | 551, 592 | 2,136, 1,899 |

The pool and the batching were expected to matter most, and in this benchmark neither stands out of
the noise: its cores never sleep, so there are no wake-ups to save, and it is bound by memory. Dropping
protobuf's copy and its garbage saved about a quarter.

On the link's stream, where cores do sleep, all steps together and sending frames from the buffer that
they were read into (f44aaee) took 7.3 CPU s/GB to 5.5 in back-to-back runs. The steps weren't measured
apart there. The emulated link, with plain sockets at both ends, takes 2.8 by itself.

What remains at 1 MiB is the kernel (28%), AES (27%) and copies (23%). Small calls didn't get cheaper.
