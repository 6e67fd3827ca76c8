# A read on an old mount outlasts its timeout

**Found by** a tester of the readers. A view with a timeout of 2 s lived through the upgrade from d25255d. With the source down, a read from a hydrated block into a cold one still waited after 20 s. That breaks MOUNT7. Before [reads failed whole](timeout-cuts-a-read-short.md), it was cut short.

**Cause.** The mount lacks `FUSE_AUTO_INVAL_DATA`, which is agreed only once. So the agent hears of a read after the kernel has copied its start, and `wouldCutShort` (`internal/worker/fusefs/whole.go`) has it wait on.

Without that flag, `fuse_cache_read_iter` (`fs/fuse/file.c`) sends no request before a read within the file. The only other answer is a short read.

**Tried, and rejected.** The script passed with the agent [changing the call's result](lost-block-cuts-a-read-short.md).

**Script.** `e2e/bugs/upgrade/old-mounts-read-outlasts-its-timeout.sh`.

Fixed since, by [the rule for failed reads](../failed-reads.md).
