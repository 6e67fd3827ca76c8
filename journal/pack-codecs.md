# Each codec for packs, by itself

## The problem

A following mount takes 5.2 to 5.8 CPU-seconds against a target of 3.5, and [stride](stride.md) had never been timed alone. **Only LZ4 was kept, and the target is still missed.**
No answer was wrong, and no worker failed.

## The profile

One run of `perf` on "the rig": 20 mounts and their site on nine cores of a shared Xeon, with 5M files. We had suspected the runtime. But allocation is 3.0% of the agents, the scheduler 2.5% and the collector 2.4%.
The two FUSE calls are 16%, and a reader spends 80% in the kernel. Sixteen agents took 2.1 to 2.8 s, and four took 4.1 to 5.1, in a run that fetched four regions.
The stores took as much as all agents: 26% to turn S2 into zstd, and 22% to turn that into stride.

## Each change

On the rig, in turn, with a new seed for each round. The host's speed varied, so the agent's CPU over its reader's says most.

| | Job p99, s | CPU-s a mount | Agent over reader |
|---|---|---|---|
| ca881442, with stride | 17.0, 17.3, 17.3 | 3.7, 3.7, 3.6 | 1.8 to 1.9 |
| Packs as stored | 18.8, 19.9, 22.6 | 4.8, 4.8, 5.3 | 2.4 |
| Joints | 20.1, 26.4, 21.6 | 4.8, 5.6, 4.9 | 2.5 to 2.6 |
| Stride, and no S2 on the link | 17.9, 23.1, 17.5 | 4.0, 4.7, 3.8 | 1.9 to 2.1 |
| Stride, and `GOGC=400` in the nodes | 17.7, 19.2, 16.2 | 3.9, 4.1, 3.6 | 1.8 to 1.9 |
| Second sitting: joints | 19.2, 19.1, 26.1 | 4.5, 4.4, 5.4 | 2.47 to 2.54 |
| With a window of 512 KiB | 17.7, 19.0, 19.2 | 4.1, 4.2, 4.3 | 2.34 to 2.40 |
| Joints, turns and preludes, as in a large crowd | 35.4, 28.3, 32.2 | 6.8, 5.6, 6.2 | 3.0 to 3.4 |
| That without preludes | 32.8, 29.2, 35.6 | 6.8, 5.9, 6.7 | 3.1 |

- **Joints cost an agent about a second** more than stride. The full storm's p99 was level with and without them, so they stay. "Try joints for half of a large crowd's packs" lies between, and was never run.
- **The smaller window** saves 6% of an agent, for 0.8 to 4% more bytes on four samples of real files. Only a storm can say which weighs more, and none was run.
- **The rig can't judge turns.** Early jobs' streams doubled the stores' CPU, on the late jobs' cores. No cost of preludes shows in that noise.

## Stride against LZ4

60 mounts on a quiet 32-core EPYC, in turn. The commit is "Try LZ4 in place of stride".

| | Job p99, s | CPU-s a mount | Agent over reader |
|---|---|---|---|
| Stride | 30.6 (the machine's first), 15.0, 15.8, 15.2 | 12.3, 5.34, 5.51, 5.30 | 3.07, 1.68, 1.69, 1.68 |
| LZ4 with a search | 14.9, 15.1, 14.9, 14.5 | 5.25, 5.38, 5.26, 5.25 | 1.75, 1.73, 1.71, 1.75 |

**Stride saves 3% of an agent, and no time.** That doesn't pay for a format of our own, so LZ4 has replaced it. It has the number that c593eaaa gave it, 129, and stride's 132 is retired.

A new machine's first burst took twice as long in another sitting too: 36.9 s, and then 14.9 to 16.6. We suspect memory that the host has yet to supply, and didn't test whether huge pages make that worse.
