# Renaming the directory of the snapshots lost their holds

A lead, shown by the fixer of the drivers. With the `directory` driver, the directory around the snapshots was renamed away. Each hold counted as deleted, so pinned jobs would get `EIO` even after it was renamed back.

**Cause.** The same file system answered and lacked the path, which passed for proof.

**Fix.** A hold records its parent's file handle. Before it counts as gone, the driver asks where that directory is now, and follows it. That needs root and a file system with handles.

**Test.** `directory.TestAHoldFollowsTheDirectoryAroundIt`.
