# Feeds in place of relays and neighbours

## The problem

In the full storm the stores' cores were full from second 12 to 45, sending 367 GB. The same machines, moving only bytes, took
35 s from the stores and 11 s through fixed trees of workers (second design study). Neighbours passed blocks on, but every
follower first fetched each frame's digest from a store, and named each block in two calls.

## The design

A pack is one segment's frames, **signed by the store that gathered it**. The signature covers the segment's name. So a
follower makes no call to a trusted node for any pack, and trust is independent of all the logic of lists: a signed pack is
true frames, each of which names its own block. Fetching a hash for each pack would have been 450,000 calls in the storm.
Checking costs 0.15 to 0.3 CPU-seconds a worker, nearly all SHA-256.

Packs are pulled. A machine that lacks one takes it from its own parents, once for all who ask, and stores run the same code.
A worker has four parents and asks the quickest, so slow machines send little: in one run the machines sent between 2 MB
and 2.6 GB. `simulator.md` compares this with a fixed tree and a swarm.

## The roofline

A worker machine has 4 cores for 8 mounts, and moves 320 MB/s in and out together. A mount costs about 9 CPU-seconds with its
reader and the tunnels, so a machine needs 18 s of its cores, and 15 s of its network. Both are nearly full while the feed
runs. The feed can't be made faster than that; what matters is who gets it first (`turns.md`).

## Each change by itself

128 mounts on 16 machines, with 16 stores and an uncapped link, unless it says otherwise. One run each, so differences in p99
under 4 s are noise: it is set by whichever machine's host withholds the most CPU. "Busy" is core-seconds a machine.

| Change | Before | After |
|---|---|---|
| Filling the page cache, in place of touching memory (5 stores). No product change: the host took freed pages back within 2 s, and zeroing new ones was 36% of the workers' busy time | p99 36.7, p50 34.6, 12.2 CPU-s a mount | 28.5, 24.5, 8.0 |
| Direct connections in place of HTTP/2 (331eda5) | 7.9 to 8.9 CPU-s | 8.0 and 8.3: within the noise |
| LZ4 in list packs (6c03649) | p50 24.9 and 24.4; 8.3 and 8.0 CPU-s; busy 78.5 and 76.8; 39 GB | p50 21.9 and 22.8; 6.9 and 6.9; busy 69.3 and 69.2; 45 GB |
| No thorough zstd at the source, and the diff gives way sooner (a36d76e) | shared set in the fronts after 4.8 s | 3.8 to 4.3 s |
| Always S2 at the source. Not kept | 3.9 to 4.7 s | 4.4 to 5.4 s: more bytes for the link and the stores |
| The quarter storm: a window of 192 MiB and 32 packs, in place of 96 and 8 (7a09d38) | first job 24.8 s, p99 41.0 | 20.8, 38.4 |
| There, a tree for each wave, with 7 seats a store in all (80791b3) | 20.8, 38.4 | 30.7, 44.5 |
| The same with 3.5 seats, and slow stores passed over (973231d) | 20.8, 38.4 | 20.9, 38.2; 52 workers ready at 24 s, against 37 |

LZ4 on 72 MB of real Python files, on a busy machine: ratio 2.42 against zstd's 2.81, 0.59 against 1.49 ms a MB to unpack,
and 13 ms a MB to pack.

## What went wrong

- **Every list was treated as if it had 1,500 readers.** In Mixed each of 14 programs had 64 seats at the stores, its packs were
  sealed with LZ4, and each passed through up to three stores. Packs took 400 ms at the median and 8 s at worst. Timeouts then
  made other stores gather the same packs. Now feeds share the seats, a small crowd asks the gathering store itself, and LZ4
  needs a crowd of 48 (15b5345).
- **Eight packs in flight looked ample**, at 4 MiB each. But reports cut many segments short, and a pack takes half a second to
  be gathered, sealed and passed down. All followers finished at the same 22.3 s, nine seconds after the front.
- **More seats at the stores made it slower.** They are the head of the pipeline: each pack needs a frame from nearly every
  store. With 2 cores at 97%, some packs took 4 s, and every follower waits for every pack.
- **A gather had one second in all**, meant for cold blocks. On a slow store it cut off hydrated ones, and 373 views then asked
  for the same 32 blocks. Only cold blocks are timed now.
- **Timeouts cascade.** A child and its parent gave up at the same moment, so the child blamed a sound parent. The limit now
  grows with the level, except once bytes are flowing, when nothing further up can be the cause.
- **In the first full storm** 8% of the stores were on hosts that withheld a third of their CPU. Their packs took 3 to 5 s, and
  their children waited 3 s before asking another store. The top of the tree now waits 0.4 s plus the usual time (ee6cea4).
