# A whole copy was refused after an old one was pruned

**Found by** a tester of the drivers' fixes. On a file system that keeps whole seconds, a copy was made as the manual says while the source was down, and an old copy was then deleted. The new one was taken for half made for good. d25255d adopted it.

**Promise.** DIR4, TREE14.

**Cause.** Once the parent has changed again, `renameOf` (`internal/source/driver/directory/whole.go:93`) wants each file's ctime 250 µs before the rename's. Where times are coarse they are equal.

**Test.** `e2e/bugs/drivers/whole-copy-is-refused-after-pruning.sh`.

The gap is now 40 ms, so this happens on any file system. Open, as a cost of [refusing copies made in place](stalled-rsync-is-published.md). Every time and name here is the same as after a `cp -a` in place that failed, followed by the same prune, so accepting this copy would publish that one.
The manual's recipe now pauses for a second before the rename, which is enough. `status` names the copy, and renaming it there and back has it adopted.
