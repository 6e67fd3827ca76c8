# A whole copy was refused after an old one was pruned

**Found by** a tester of the drivers' fixes. On a file system that keeps whole seconds, a copy was made as the manual says while the source was down, and an old copy was then deleted. The new one was taken for half made for good. d25255d adopted it.

**Promise.** DIR4, TREE14.

**Cause.** Once the parent has changed again, nothing shows the rename.

**Test.** `e2e/bugs/drivers/whole-copy-is-refused-after-pruning.sh`, which is expected to fail.

**No fix is possible** but one that publishes failed copies. The script's copy has no birth time, and its files and top have one ctime. The parent's times are the prune's, its name is a count, and nobody heard the rename.
A `cp -a` in place that failed, followed by the same prune, leaves each of those the same. That was tried on ext4 with whole seconds: for a renamed copy, and for one made in place that failed on an unreadable file,
the modes, link counts, sizes and all times of the parent, the top and the files were equal. Refusing is the lesser harm.

The manual's recipe is adopted in this case, because [its name shows the rename](failed-copy-passes-while-the-source-is-down.md). For any other, `status` names the copy, and renaming it there and back has it adopted.

A second fixer found no other sign either. This bug and [the one of the removed lock](failed-copy-and-a-removed-lock.md) ask opposite things of a copy whose times can't tell, so easing one widens the other.

Open.
