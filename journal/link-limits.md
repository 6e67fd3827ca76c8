# What limits the link on separate machines

A third of a burst's time went to the WAN, and [the loss ceiling](link-loss.md) was the suspect. The machines were a source
of 8 cores, a catalog node of 4, a worker of 8, and 14 stores of 1 or 2: virtual, on shared hosts, 60 ms apart, with BBR and
an MTU of 60,000. A throwaway build logged the window and `TCP_INFO` five times a second. Each figure is one run.

## The path

`iperf3` for three seconds, in MiB/s.

| From the source to | Connections to each | Each | In all |
|---|---|---|---|
| 1 machine | 1 | 35 to 37 | |
| 1 machine | 8 | 69 to 79 | |
| The same at 30 ms; with `cubic`; paced at 120 MB/s in all | 8; 8; 4 | 79; 81; 72 | |
| 4 machines | 8; 32 | 67 to 80 | 291; 293 |
| 6 machines | 8 | 59 to 79 | 420 |
| 14 machines | 2; 8; 8 with `cubic` | 23 to 43 | 450; 423; 519 |

So these machines' network gives one pair about 80 MB/s and the source about 450, and drops the rest. That is why a cold reader
got 55 to 215 MB/s from one to eight stores, and why 6.3 GB of first reads take 15 s. The guess that bursts overflowed a small buffer,
which pacing would cure, was wrong.

## A wave of first reads

300 or 500 reads of 4 MiB at once, from idle. The rate is over the whole wave, with its ramp and its tail. In between, the link
as it was sent 400 to 450 MB/s. Some waves came after look-ahead, and the rest, all fixed windows and rates among them, on new connections.

| Design | MB/s |
|---|---|
| As it was | 267, 302, 340, 351 and 353 |
| No second cut for the repeats of the first | 309, 322, 331 and 363 |
| That, with gentler cuts and a higher first ceiling | 315, 318, 362 and 375 |
| The same, tolerating 8% loss | 308 |
| No ceiling | 280 and 310 |
| A ceiling for each store: beside the link's; alone | 237; 284 |
| `cubic` | 323 |
| Two connections a store, not eight | 292 |
| A fixed window of 30, 36, 42 and 48 MiB | 338, 344, 282 and 355 |
| 42 MiB with `cubic` | 395 |
| The scheduler paces at 450, 520 and 600 MB/s | 356, 338 and 306 |

Nothing beat the spread of the first row by enough to keep, not even with the path's rate given. Ceilings for each store left one
store far behind, which then finished alone. One cold stream through a library client reached 295 and 337 MB/s, with few
requests queued at the source.

The wave ends sooner only if it starts sooner. Streams that are already running take up to an eighth of the link from it, by the
classes' shares, which weren't changed.

## Look-ahead

The shared set is 1.4 GB, and 0.5 GB on the wire. Asked for all at once it took 2.6 to 3.6 s, with the source's cores full, mostly
of zstd. The fastest level for every block changed nothing. Beside a diff of 3M entries it took 5.0 and 5.1 s, and 2.8 and 3.2 s once the
fold paused for it.

In a real burst that pause alone gained less, because the source's queue was empty half of the time. The four views with a turn
asked for the same files in the same order, so one budget's worth was under way at most, and less as the budgets ran down.

16 mounts, 50M files, a diff of 3M. The time is from look-ahead's first bytes to its last.

| | Views ask in one order | Each begins with its own part |
|---|---|---|
| The fold runs on | 5.2, 6.2 and 6.8 s | 5.8 and 6.1 s |
| The fold gives way | 4.8 and 4.0 s | **3.0, 3.2 and 3.0 s** |

The runs were in turn on one source, whose folds slowed from 7 to 12 s from the first run to the last. That hides what giving way costs the
diff; in two earlier pairs it was applied 0.6 and 1.0 s later. It lasts 3 s at most, so that streams can't starve a diff.
The first view still goes smallest first, so a lone job is as before. A job's time until ready wasn't measured.

With this pause, a diff beside 300 clients on one machine took 3.2 times its time alone, against a target of 2 that was just met before. It took 9.5 to 10.7 s
where it had taken 8.1 to 9.1, and alone it took 3.2 s on a quieter host where it had taken 4.2. The clients fill every core then, so the diff gets only its share of them.
The pause stays, since it serves the main job.
