# A node's mapped write loses

- **Found by** the second tester of the [order of changes](../order-of-changes.md). It was never released.
- **How it shows.** One node stores to a mapping, another writes the file, and the first stores again. `DIR` gets the other's.
- **Cause.** A store to a page that is dirty already sets no time, and gives no event. A page stays dirty until it is synced, by default for some 30 s.
- **Test.** `e2e/bugs/layers/nodes-mapped-write-loses.sh`.

Open, since the agent can't tell that history from one with the opposite right answer. Leave the second store out: the program makes the same calls, the file has the same times, and fanotify gives the same events. The other node's write is then the later.
Only the bytes differ, and nobody saw the earlier ones. Two fixes were built and undone:

| Fix | The script's job | What it broke |
|---|---|---|
| A write may have come as late as the file's close, by `FAN_CLOSE_WRITE` | Fails, in place of losing a write | So does a job that maps nothing, whose script holds a log open while another node writes that path |
| The agent syncs each layer every 50 ms, so that a store finds its page clean | Keeps the later write | In 5 s, a job made 2.1 million random stores to a mapping of 64 MiB in place of 10.2 million, and wrote 894 MiB to the disk in place of none. Stores between two syncs still have no time |

Two other signs of a mapping were judged by reading:

| Sign | Why not |
|---|---|
| Its mtime is later than its last reported write | An event has no time but its arrival. A store just after the `ftruncate`, as `numpy.memmap` makes, is earlier than that, so this misses the script's own case |
| `/proc/PID/maps` shows it | It must be polled, and misses short mappings. Two nodes that only read one LMDB map its lock file, and would fail |
