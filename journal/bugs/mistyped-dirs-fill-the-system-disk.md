# Mistyped `dirs` fill the system's disk

**Found by** the tester of first use. With `dirs = ["/mnt/d*"]`, the store made a directory of that name.

**Cause.** Any directory that the store hadn't seen passed.

**Fix.** A missing one is made only in `node.dir`, or at the top of a mounted file system other than `/`, and never with a pattern's characters. `doctor` and `status` name the others.

**Tests.** `TestNoStoreIsBegunInAMistypedDir`, and the script.

**Cost.** Other new directories must be made first.
