# `warm` passed over a view on a directory of a layer

**Found by** the tester of the fixes to reads. Script: `e2e/bugs/reads/warm-passes-over-a-view-on-a-layers-directory.sh`. It is what [an earlier fix](warm-follows-a-link-past-an-inner-view.md) left.

A job made a directory in its writable view, and mounted another view there. `warm` of a directory above exited with 0, and left the inner view cold. Its plain path worked.

**Cause.** `warm` walks the snapshot, which lacks that mount point.

**Fix.** Where the snapshot has no directory on the way to an inner view, the walk makes one up, which holds only that way. `keep` doesn't, since a rule is a path in the tree.

**Test.** The script, and `TestAViewOnADirectoryOfTheJobsOwnIsWalked`.

**Cost.** If the job's directory has replaced a file, a warm of its parent fetches that file too, as it does any that the job has removed.
