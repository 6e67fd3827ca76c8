# Many jobs on one worker

A short job cost the agent twenty times as much beside 200 standing ones as alone. A view that ends looks for processes that still use it, in the table of every mount namespace.
Each job's namespace has a copy of all other jobs' masters, so that is 200 tables of up to 220 lines. It read each twice, and parsed it once.

CPU of the agent for each of 40 jobs, eight at a time, on two cores of a busy machine. One run each:

| | Alone | Beside 200 |
|---|---|---|
| Before | 23 ms | 486 ms |
| Each table is read once, and parsed only for a view under a layer. Views that end together share a look | 23 ms | 118 ms; 153 under a profiler |

The two changes weren't measured apart. Looks no longer overlap, so they take one core at most.

**It isn't level.** Half of what is left is the kernel printing those tables, and a tenth is the agent reading its own. A writable job still parses them all.

| Option, not built | |
|---|---|
| Keep masters out of the table that jobs copy, in a namespace of the keeper's | It makes every table short, and a job's start cheaper too. But the look still visits each process, and views of the released agent have their masters in the old place |
| Unmount first, and look only if the connection lives on | Level. But `run` gives its view back while it still holds the namespace, and without a mount the connection can be ended only through `fusectl` |
| Skip the namespaces that are older than the view | A guess: a process can attach a view in the namespace that it has |

## Told by `run`

`run` adopts its job's orphans and holds its namespace, so at the end it knows whether any process is left. It now says so as it gives the view back. If every use of a view
has ended so, the agent makes no look, and unmounts the master without reading its own table. A view's start asks the master for its device number, and the table is read for lost mounts only while there is a `mount`.

The agent's CPU for each of 150 jobs, eight at a time, on six shared cores. What it spends on the standing jobs meanwhile, 0.10 cores, is taken off. One run each:

| | Alone | Beside 200 |
|---|---|---|
| Before | 23 ms | 77 ms |
| Told | 13 ms | 9 ms |

An earlier pair of 80 jobs gave 22 and 66, against 13 and 10. The changes weren't measured apart; in a profile before them, the look took 42% and the agent's own table 6%.
Without the check for orphans, one in a namespace of its own kept its working directory: `reads/orphan-in-its-own-namespace-loses-the-view.sh`.

## Told by Linux

That left Slurm's steps, which end with their process and say nothing, and writable jobs.

- **Any job's view** now loses its master first. If no process has a copy, Linux ends the connection, and there is nothing to look for or drain. If it lives after 500 ms, the look follows as before.
  The connection is then ended through `fusectl`, whose file is opened beforehand, since the device's number can be given again. Where that can't be mounted, the look comes first.
- **A writable `run`** is believed like any other, once its layer has gone. The layer's own hold on the view had counted as a user that said nothing.

CPU of the agent and its helpers for each of 24 jobs, less what standing jobs cost meanwhile, on four cores of a machine with a load over 100. One run each, in ms:

| | b2be9bfb, alone | Beside 200 | Now, alone | Beside 200 |
|---|---|---|---|---|
| `srun`, by the first change | 35 | 135 | 16 | 24 |
| `run --writable`, by the second | 252 | 677 | 225 | 225 |
| `run --writable=DIR`, likewise | 546 | 810 | 393 | 426 |
| `run` | 62 | 56 | 52 | 54 |

A second measurement, of ten jobs each on three busy cores, gave 42 ms alone and 51 beside 200 for `srun`, 262 and 331 with a layer, and 303 and 355 for `run --writable`, or 443 and 534 with a `DIR`.
Processes that outlived four kinds of jobs got whole reads or errors. After those, and 88 jobs on one pin, 24 at a time, no write was missing, and no view, layer, pin or descriptor was left.

A job that leaves a process still takes the look, and its view ends half a second later. A layer's end still reads the agent's own table once, for its device.
