# An unmount cut reads short

The tester of the read path found it. After `farsnap unmount`, `dd` copied 12 KiB of 4 MiB, and exited with 0.

**Cause.** `Drain` gave up after 1.5 s. It also found open files by a search of `/proc`, which misses containers' overlays, threads, `io_uring`, sockets and loop devices.

**Fix.** A view notes each file before it answers a read of it, in a file in `/run` that the next agent goes on with. `Drain` drops the pages of all those, with no limit of time, and `agent --stop` waits while that makes progress. The search stays for mounts that an earlier release has served.

`FORGET` can't shorten the list: it is also sent for inodes that stay, and can arrive after a later read. So once the list has doubled, the agent asks the kernel which nodes it still has.

**Test.** `TestNoHiddenFileIsCutShortByTheEndOfItsMount` and `TestTheNextAgentKnowsTheFilesThatTheKernelStillHas`. Only the script has a cache that takes seconds to drop.

**Cost.** One write to memory for each file read, and a helper process at the end of each view that has read anything.
