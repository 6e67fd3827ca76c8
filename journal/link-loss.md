# A link that drops before it delays

The link's window aimed at a short queue, and judged by round trips alone. The emulated link has a deep queue and never
drops, so that looked right on one machine, and with 80 mounts and four stores on separate ones.

With 350 mounts and 15 stores, every worker had read the shared files after 30 s, and some then waited 29 s more for
4 MiB. Stores logged that a connection had been silent for 20 s. The source had offered its tunnel 119 GB, and 92 GB had
left the machine. With no queue in sight the window had grown to all that 135 connections can hold, ten times what the
path does. TCP backed some connections off again and again, and whatever lay in them waited, however urgent.

One run each, 60 ms, BBR at the source. The rate is what the source sent, repeats included.

| Design | Job p99 | First 4 MiB, p99 | Sent | Segments sent again, a second |
|---|---|---|---|---|
| Delay only | 58.4 s | 27.8 s | 800 MB/s | Not counted by the second |
| The operator caps the link at 5 Gb/s | Over 47 s; the slowest machines' results were missed | Over 10.7 s | 700 MB/s | 3,500 |
| A ceiling that falls at 1% loss (49914d6) | 32.5 s | 4.7 s | 400 MB/s | 40 |
| That, and one for each store (7a5e7c3; removed in 0658216) | 35.1 s | 5.7 s | 400 MB/s | 50 |
| **One ceiling, at 3%** | 34.9 s | 4.3 s | 430 MB/s | 150 |

The counts are the kernel's, from `TCP_INFO` on each connection. Judging by late receipts would have needed no socket, but
a busy store's receipts are late too.

The ceiling costs rate: without it about 600 MB/s of the 800 arrived. Plain `iperf3` on 30 connections got 320 MB/s in a
five-second test. 3% was tried to win some back, and bought little. It stays because it leaves more room for a path with
random loss.

Wrong guesses: that the loss was on the way to single stores, and that a cap under the link's nominal rate would cure it.
A simulation then showed that the ceiling took minutes to follow a path that had become ten times narrower, so loss over
10% now also shortens its memory.

Not done: a block that is stuck in a connection isn't sent again on another, and the emulated link still can't drop.

With only four stores the cost is larger. Streams ran at 240 to 390 MB/s with the ceiling, and the source had sent 450 to
680 MB/s without it, repeats included. One cold reader got about 50 MB/s for each of its first few stores. That suggests
bursts that overflow a small buffer on the way to each store, which pacing would cure and a window can't. [It wasn't so](link-limits.md): the network gave each pair of machines about 80 MB/s.


Light loss now leaves room for the measured round trip. [The storm](storm.md#why-isnt-the-link-full) has the trials.
