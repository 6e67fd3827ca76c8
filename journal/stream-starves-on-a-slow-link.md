# A stream starves for half a minute on a slow link

K24, shown by a tester of the remaining bugs. Script: `e2e/bugs/remaining/stream-starves-on-a-slow-link.sh`.

On a link of 20 Mbit/s, beside an evacuation and one starting job's look-ahead, a stream got 16 MiB in 38 s. Reads of 1 MiB waited 8 to 14 s. In a run to the end, 34 MiB took 64 s, and
reads took about 1 s once the stream had aged. Alone it took 17 s, and no read took over 4 s. That is against LINK3, though within the floor that the link keeps.

**The likely cause.** Streams weigh 1.8 against look-ahead's 13 and evacuation's 15, until they have queued for 30 s (`internal/source/link/queue.go:34` and `:41`).

Open.
