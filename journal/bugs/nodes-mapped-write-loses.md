# A node's mapped write loses

- **Found by** the second tester of the [order of changes](../order-of-changes.md). It was never released.
- **How it shows.** One node stores to a mapping, another writes the file, and the first stores again. `DIR` gets the other's.
- **Cause.** A store to a page that is dirty already sets no time, and gives no event. A page stays dirty until it is synced, by default for some 30 s.
- **Test.** `e2e/bugs/layers/nodes-mapped-write-loses.sh`.

Open, since the agent can't tell that history from one with the opposite right answer. Leave the second store out: the program makes the same calls, the file has the same times, and fanotify gives the same events. The other node's write is then the later.
Only the bytes differ, and nobody saw the earlier ones. So the choice is between a guess and failing both jobs, and failing both needs a sign that the file was mapped:

| Sign | Why not |
|---|---|
| Its mtime is later than its last reported write | An event has no time but its arrival. A store just after the `ftruncate`, as `numpy.memmap` makes, is earlier than that, so this misses the script's own case |
| It was still open for writing, by `FAN_CLOSE_WRITE` | Would fail each job whose nodes hold one log or lock file open |
| `/proc/PID/maps` shows it | It must be polled, and misses short mappings. Two nodes that only read one LMDB map its lock file, and would fail |

Those were judged by reading. None was built.
