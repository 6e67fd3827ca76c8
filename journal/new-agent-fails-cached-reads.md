# A new agent fails cached reads

**Found by** a tester of the readers. A job under `--read-timeout` had read part of a file. With the store down and the agent restarted, reads of 1 MiB there gave `EIO`, while reads of 4 KiB got the cached pages. So it goes with a file that was read whole through a mapping, or whose directory is first listed after the restart. By MOUNT13 and MOUNT17, only uncached calls should wait. It came with [failing reads whole](timeout-cuts-a-read-short.md).

**Cause.** `View.Prepare` (`internal/reader/view/prepare.go`) fetches each block that the view isn't known to have obtained, and only the agent's memory has that knowledge.

**Not tried.** `mincore` tells which pages the kernel has, but needs the file open. Closing it takes the inode's lock (`fuse_flush`), which a job may hold while it waits for the agent, so a killed agent could hang there.
A helper process could do it, at the cost of one for each file. `FUSE_NOTIFY_RETRIEVE` answers for only one page a call on these mounts.

**Script.** `e2e/bugs/users/new-agent-fails-cached-reads.sh`.

Open.
