# Making trials of the burst cheap

A minute of the full storm costs 15 core-hours. Before, a run took scripts for certificates and configs, a start time guessed ahead,
and a new seed of the tree, and its report had only the workers' side.

## Starting each run alike

| Option | Against it |
|---|---|
| Seed for every run | 9 s at 20M files on 32 cores, and more on weak machines, while hundreds idle |
| Keep the site running, empty the stores, and ship the next diff | Pins, members and reading lists carry over. The lab would have to know where each release keeps them. An earlier release can't follow a later one |
| **Save the disks after the seed, and start from a copy** | A restart of the site for each run |

Pebble's tables never change, so the copy is hard links: 0.3 s at 20M files, and the page cache stays. No store takes part in the seed, so
a site can grow from the quarter storm to the full one without another. Every run ships the same diff, which also suits a comparison.

I guessed wrong twice about the restart, and the first rehearsal showed both:

- A source takes a snapshot when it starts, so the diff was applied before the burst and every job pinned the later side. The synthetic
  source's `changes` now has a 0 for each start.
- A restarted site holds back named pins for 5 s, which put 3.2 s on every join. The lab now makes a pin before it says that it is ready.
  That wait is most of the 7 s between runs.

The lab drives the program by its commands and JSON alone, and writes configs as plain tables, so 0640bcf is the control though its protocol differs.

## What else went wrong

- I touched anonymous memory and freed it. On the real machines that did nothing, since freed pages go back to the host within seconds. The page cache
  is filled instead.
- The sampler looked at every process each second. With 254 machines played by one, that filled its cores. It now looks three times in a burst.
- Faults hung in a test. A command closes its copies of the readers' descriptors as it starts, and a mount's first close waits for
  the agent's answer to FLUSH. If that agent had been killed, the command never ran. Each reader now closes its first file once before reading it.
- The first Shard variant read a cold data set, and 0640bcf's link carried 0.9 times the bytes read. Its waste is in gathering what is already hydrated,
  so the variant now hydrates the data set first, and counts what agents take in. That gives 14 to 18 times.

## The cost of the readers and of the synthetic source

From profiles of the readers' process, with 8 mounts and the whole lab on 4 cores of a loaded machine; two runs each. Only the shares mean much.

| Readers | In their system calls | Go's monitor and scheduler | |
|---|---|---|---|
| As they were | 73, 74% | 12, 18% | |
| A P for each thread, and a lazier collector | 76, 77% | 8, 9% | Kept |
| Those, and yielding every 4 ms | 78, 80% | 8, 8% | 93aebdd, removed: the wake-ups cost what the monitor saved |

Comparing bytes is under 1% and allocation 2%, so there was nothing to gain by checking differently. The rest is the kernel's: waking the agent,
and new pages for its cache. The expected reads of the first snapshot are now worked out before the clock starts.

Random bytes are made in place, four words at a time. The source makes 9.8 GB/s on a core, from 5.0, and a reader checks 6.1, from 5.1. The bytes are
the same. The model's part in a diff of 3M is about 3 CPU-seconds, with no hot spot, and I left it.

## 0640bcf on the variants

`bench/variants.sh` at 53d557c with `--program` and `--neighbours=false`, on a quiet 32-core AMD EPYC virtual machine: 60 mounts, 5M files, caches of 1 GiB,
look-ahead, and a new seed for each run. No answer was wrong, and no worker failed.

| Variant | Job p99, s | The first job, s | An agent and its reader, CPU-s | Taken in, over read |
|---|---|---|---|---|
| Plain | 38.9\*, 20.8, 18.7 | 36.2\*, 18.9, 17.8 | 15.6\*, 7.5, 7.1 | 0.40 |
| Faults | 22.3, 22.6, 18.3 | 21.0, 21.6, 17.7 | 7.9, 7.9, 6.9 | 0.40 |
| Mixed | 52.1, 39.5, 40.5 | 19.5, 15.4, 15.0 | 14.8, 11.1, 11.4 | 0.72 |
| Checkpoint | 24.2, 20.0, 19.1 | 23.2, 18.5, 17.5 | 7.4, 5.5, 5.3 | 1.00 |
| Again, on another such machine | 19.9, 19.1, 21.3 | 18.2, 17.9, 18.0 | 8.0, 7.7, 7.9 | 0.42 |

\* The machine's first run, on fresh memory. Its host also withheld CPU in the first round, and in the second of Plain and Faults.

Mixed takes twice the plain burst, where the target is 1.5 times. Again's first bursts took 21.8, 21.0 and 22.5 s, so stores that are
already hydrated save it under 2 s.

These ran on a machine with a load of 100 to 400 on its 32 cores, so **their times are no baseline**. The ratio of bytes is a count.

| Variant | 0640bcf |
|---|---|
| Real, one mount; the local disk | 9.3, 9.1, 7.9 s; 3.0, 3.3, 2.4 s |
| Real, 20 mounts | 22.6, 16.5, 27.1 s |
| Shard, with 5 mounts, 1M files and default settings: taken in, over the 18 MB that each reads | 14.4, 15.1, 14.4 |
