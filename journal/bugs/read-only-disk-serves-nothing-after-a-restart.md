# A read-only disk serves nothing after a restart

**Found by** the tester of the stores. The store left the disk out, and blamed another node.

**Cause.** It had to open the lock file for writing.

**Fix.** On a read-only file system it takes a read lock, and keeps the index in memory.

**Tests.** `TestAReadOnlyDiskServesAfterARestart`, and the script.

**Cost.** None.
