# A job gives its order

## The problem

A cold shuffled epoch of 100 KB files waits a round trip for each: 125 files a second with eight readers at 60 ms, 1% of 10 Gb/s. A sampler knows the order beforehand.
`warm --from` that order isn't paced, so it evicts its own start. `fadvise` from the readers gave 4,070 a second, but needs changes in each data set's code.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| When are lines looked up? | 8,192 ahead of the windows, and the first 1,000 at once | All at once. At 850 µs for a cold lookup, 40 million lines take over half an hour with 16 at a time. The price: later bad lines get no warning |
| Where is the list? | In `agent.dir`, as zstd of `warm`'s own messages: 12 bytes a line | In memory: 240 MB for 20 million lines, and a restart would leave the job at 1% of the link for the rest of its epoch |
| Which rank's is an order? | Orders have no names. A read belongs to the one in which it is due soonest, and one that isn't read stops | A name, or the caller's parent process. Each has a default that is wrong for some launcher, or for a process with two samplers |
| When is a file passed? | When 64 opens in a row all lie past it | A cursor at the furthest read. Each process of a DataLoader reads its own batch, thousands of lines apart. And a chance read would move a left order by half its window |
| Could `prefetch.Follower` do it? | No. It shares `bring`, the flights and the pace | Its lists are the site's: blocks in packs, cut by a catalog node, for a crowd that keeps close to one cursor. An order is one user's, and nobody shares it |
| Long files | The first 16 MiB into memory, and 256 MiB into the stores. Read-ahead does the rest | Whole files: one line could then fill the stores |

The other policies hear nothing of an ordered read. Otherwise it would earn a plan, or go on a reading list.

A job that jumps past what is looked up is found by name. After 64 misses that belong to no order, each order scans its list for eight of those files close together, and looks up only that run.
A restarted agent begins each order at its first line, and finds the job in the same way.

## Wrong guesses

- The search first wanted four lines in a row. A reader that jumped and then took every eighth line was never found, and read 14 files a second for eight minutes. A run may now have gaps of 16.
- Waits for an order's calls were first blamed on the stores, since only read-ahead marked a file as cold.

## Figures

Each is one run, on 28,000 files of 100 KB with two copies on tmpfs. All processes shared eight cores with other work, at a load of 100 to 400 on 32 cores. Bytes were checked, except in the last two rows.

| Run | Result |
|---|---|
| Eight readers, 1 Gb/s, 60 ms, stores of a fifth of the two copies | 1,185 files a second: 97% of the link, and 1.002 times the bytes |
| The same by four PyTorch ranks of four processes, in one view | 299 to 322 a second each, and 1.002 times the bytes |
| Eight readers, 2 Gb/s, 300 ms, which has as much in flight as 10 Gb/s at 60 ms | 2,170 a second: 89%, with the link's ramp |
| Eight readers, 10 Gb/s, 60 ms | 1,356 to 2,880 a second in six runs, for 17 to 23 CPU-seconds a GB in the daemons and the emulator |
| Giving 20 million lines | 88 s, with 66 CPU-seconds in the verb. The agent's peak was 110 MB |
| A jump of a million lines, and then 8,000 files, at 2 Gb/s | 9.4 s, where the link needs 3.3 |

**The target of 6,500 files a second on eight cores wasn't shown**, since no eight cores were free. It allows 12 CPU-seconds a GB for everything, readers included.
One run took 10.2 s/GB in the stores, 3.4 in the source, 3.0 in the agent and 1.9 in the emulator. Streams cost 13 to 15 in all at the same time, against 8.5 for the daemons on a quieter machine.
So contention may inflate these by half, and CPU for each file at the stores and the source is what stands in the way. `bench order` measures it.

`e2e/record -orders -for 90s` held, with 47 orders under 14 kinds of fault.

Not done: the verb spends 3 µs on each line in `warm`'s locator, and nothing is fetched until the whole list has come. A view doesn't know which files the kernel has, so a later epoch's order brings those from the stores again.
