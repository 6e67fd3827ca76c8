# What a cold start waits for

This follows [cold starts](cold-starts.md). Three targets were missed: five mounts, Mixed, and real programs. We traced every wait, fill and batch on a quiet 32-core machine,
with the cores that each role used.

## Five mounts: 4.9 and 5.0 s

| Seconds | What happens | Link, MB/s | Busy cores |
|---|---|---|---|
| 0 to 0.3 | The pin and the mount take 0.1, and the listing 0.2 | 0 | The source 9, for the diff |
| to 0.5 | Three round trips earn the fill | 0 | |
| to 0.75 | The front lists 40,000 files, and sends its first batch | 0 | Catalog nodes 14, for the diff |
| to 2.5 | 600 MB cross. The front passes 20 files, each after 70 to 390 ms | 300 to 450 | Stores 13, source 8 |
| to 3.2 | Its runner, which full cores had stopped, goes over the region. So does a second front's | 0 | Agents 12, runners 5 |
| to 4.7 | All five pass the 20,000 files, within 0.2 s of each other | 0 | Agents 12, runners 6, readers 2 |
| to 4.9 | The first 4 MiB: one round trip | | |

So the shared set is hydrated by second 2.5, and only four round trips are on the path. The roofline is the cores: about 110 CPU-seconds, or 3.4 s of the machine. The fill has a third of
them, mostly to compress, and the pass the rest. Without the diff the burst took 4.6 s.

The second front was a follower whose patience ran out at 1.5 s. It took the whole region again, and then swapped between leading and following. Now a job gets no second front of the same manner in
the first 4 s of a list whose front is cold and looks ahead.

## Mixed: 25.8 s

With ready workers stopped, as an experiment, it took 20.1 s, and the cores were full throughout. That is the floor for any priority, and only less work for each file lowers it.
The jobs with eight threads get more of the cores, and are ready at 13 to 16 s.

We had blamed their streams for the other 5.7 s. Those moved 1.8 GB. The loaders' look-ahead moved 6.7 GB: a fill took every file of up to 64 MiB, and by the sizes of a slice, nine tenths of those bytes are
in files of about 10 MB that a loader never opens. Now the files of over 4 MiB may add only as many bytes as the shorter ones have, for each view that the fill serves.

"Only code, or kinds that the job has read" would be more exact. But the burst's long files have any extension, and its front has read five files when it fills. Throttling ready jobs while others start wasn't built:
on separate machines they don't share their cores with the source and the stores.

## Real programs

`TestReplay` in `internal/lab/sim` plays recorded reads through real views: 66 ms a wait, 500 MB/s, 20,000 blocks a second at the source, and no other limit. The programs are from conda-forge.
Mapped is made up, with 7,000 of 60,000 small files and 60 faults in each of 14 libraries, and is harder than the earlier one of that name.

Nearly every wait was for a block that lay somewhere in a fill's queue, or in a region that hadn't yet earned its fill. A fill's order is fixed at its start, so a miss taught it nothing.

| Seconds waited, one view | torch | SciPy and others | JAX | R | g++ | Mapped |
|---|---|---|---|---|---|---|
| Before | 2.75 | 2.57 | 1.58 | 1.51 | 1.07 | 8.13 |
| **Now** | **2.01** | **1.52** | **0.97** | **1.04** | **0.68** | **4.28** |
| Waits | 40, 30 | 38, 22 | 22, 15 | 24, 15 | 17, 10 | 117, 64 |
| MiB on the link | 627, 627 | 496, 496 | 298, 298 | 337, 299 | 337, 301 | 529, 529 |
| Ten views | 2.75, 2.17 | 2.21, 1.64 | 1.81, 1.12 | 1.83, 1.80 | 1.41, 0.82 | 7.69, 4.08 |
| One view at 100 Mb/s | 49, 34 | 35, 13 | 21, 19 | 14, 7 | 9, 4 | 47, 44 |

Each rule by itself is what the start lost when only that one was left out. Runs differ by under 0.1 s, unless a fill comes one wait sooner.

| Rule | torch | SciPy | JAX | R | g++ | Mapped |
|---|---|---|---|---|---|---|
| A cold wait brings the nearest 4 MiB of files of its kind, as urgently | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 | 1.0 |
| While code is being loaded, a region costs a quarter | 0.5 | 0.7 | 0.1 | 0 | -0.1 | 0.1 |
| Then, libraries count as a kind that has been read | 0 | 0.2 | 0.2 | 0 | 0.1 | 0 |
| Then, a jump in a library brings the 4 MiB around it | 0.2 | 0 | 0.2 | 0 | 0 | 0.1 |
| Then, one of up to 64 MiB comes whole with its header | 0.1 | 0.1 | 0.1 | 0 | 0 | 0.1 |
| Then, the wait for a long library counts for its region | 0 | 0 | 0 | 0 | 0 | 0.8 |
| A library is known by its first bytes, whatever its mode | 0 | 0 | 0 | 0 | 0 | 1.6 |

Where Mapped's libraries are only random bytes it waits 6.9 s, and 6.3 with one more rule: a file comes whole at its first jump if the last such file was read all over.

A waited block also stood in two lines for cores, behind the fill's: to be compressed at the source, and again at the store. Each now has a second line. On four shared cores, those and the link took 197 ms at the median,
and 108 to 129 ms afterwards, with less load beside them. A queue of second copies for waited blocks was tried again, and again gained nothing: 24 against 27 ms.

**The costs.** A guess travels in the class of waited reads, so a view has two out at most, and stops after eight that brought nothing it opened. A small program in a large environment now brings
that environment after fewer waits. The rules have grown by nine, where the aim was fewer.

### Tried and dropped

| Option | Result |
|---|---|
| A link class between look-ahead and waited | Not built. It changes the protocol, and 4 MiB can go as an opening does |
| Keeping a fill's queue in the view, to sort it anew | Not built. Bounding what is out has idled the link before |
| Guesses of 16 or 32 MiB; of any kind | Within 0.3 s either way |
| A library's last 4 MiB with its header | No gain: its tables lie before its symbols, not at its end |
| Following `DT_NEEDED`, with an oracle in place of a parser | 0.25 s for torch and 0.15 for SciPy. Too little for parsing users' files as root |
| Only kinds that the job has read | torch gained 0.4 s, and SciPy and g++ lost as much |
| Misses during a fill count for the regions above | No gain |
| The wait for the interpreter counts | It buys the environment's top, with its headers: 0.3 s worse |

**A wrong turn.** The first replays showed no gain from anything. They ran on the storm's model of a store, whose 1.7 cores were the limit.

The floor is the site's rate. torch's environment is 29,000 blocks and 627 MiB, which take 1.5 to 2 s here. Fetching only what it reads would need a list of an earlier run.

## Real processes

One build with and without these changes, in turn, on 32 cores. **The host was starved**: the brackets have the seconds that the cores waited for it. So only the counts are comparable.

| | Without | With | Target |
|---|---|---|---|
| 5 mounts | 4.9 (4), 15.2 (252), 16.3 (253) | 5.2 (13), 6.0 (43), 9.1 (139) | 4 |
| There, fronts | 2, 3, 3 | 1, 1, 2 | |
| `import torch`, over local disk | + 4.6 (8) | + 4.2 (4) | + 3 |
| Its waits for the source | 28, of 2.7 s | 11, of 1.5 s | |
| Real, over local disk | + 4.8 (7) | + 5.5 (45) | + 1.5 |
| Its waits for the source | 24, of 2.9 s | 10, of 2.2 s | |
| Ten mounts on Mapped, with random libraries | 12.0 (134) | 12.7 (115) | 7 |
| Mixed | 42.2 (438) | 28.9 (51) | 15 |
| There, GB of look-ahead; of streams | 8.4; 5.6 | 5.4; 8.9 | |

**Every target is missed, and no gain in time is established on real processes.** Those counts leave out waits for read-ahead: of all reads, 28 and then 17 took over 15 ms for torch, and 22 and then 16 for Real.

- The replay flatters the change. A real wait takes 100 to 300 ms while a fill has the cores, and not 66. Fills now start 0.3 to 0.8 s sooner, so more of the waits are such.
- In Mixed, streams took what the loaders left, and a cold GB costs about 8 CPU-seconds whoever asks. So the next thing to try is holding streams back while their user's jobs start.
- The five mounts' fill began 0.05 and 0.2 s later after the first read, in the two calmer runs. A guess may delay it, by the listings that it needs, or by the misses that it saves.

## The rest of a randomly read file

It had no budget. Now a view earns four times the blocks that it reads, and an eighth of what the link could have carried while it waited. At 60 ms that is more than the rule for
starting asks, so nothing changes there. On a link of 2 ms, a wait buys 1.25 MiB and no longer 5.
