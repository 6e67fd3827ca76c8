# A failed copy can pass for a renamed one while the source isn't watching

Found while fixing [stalled-rsync-is-published](stalled-rsync-is-published.md), of which it is what remains. Script: `e2e/bugs/source-answers/failed-copy-passes-while-the-source-is-down.sh`.

Against the manual, `tar` copies in place, stalls, and gives up. An old copy is then pruned. With the source down, or on another machine, a job saw half of the files.

**The cause.** Once the parent had changed again, the driver took a pause before the top's last change for a rename. A tool that stalls leaves the same pause.

**The fix.** No inode tells them apart: birth, mtime and ctime are the same, and the parent's are the prune's. But the name does. The recipe runs `date` after the copy has succeeded, while a copy
made in place is named before its first file. So the driver now wants a name with a time that is later than every file's ctime, and near the top's. Where times are whole seconds, a prune in the same second
also passed for the rename, so there the parent's mtime counts only if no match has gone since the last look.

**The tests.** `directory.TestACopyMadeInPlaceIsNotAdopted`, `TestACopyThatWasNamedBeforeItWasMadeIsNotAdopted`, `TestAPruneInTheSameSecondIsNoRename`, `TestARenamedCopyIsAdopted`.

**The cost.** A copy with another kind of name is refused if the source didn't hear its rename and the parent has changed since. `status` gives the remedy. The recipe pauses for two seconds.
What remains is [failed-copy-and-a-removed-lock](failed-copy-and-a-removed-lock.md).
