# `warm` misreads a link to its view's mount point

**Found by** the tester of the fixes to `warm`. Script: `e2e/bugs/reads/warm-misreads-a-link-to-its-views-mount-point.sh`. It is what [an earlier fix](warm-misses-a-link-out-of-an-inner-view.md) left. cbeea918 has it too.

A view is at the source's path, and an inner one is mounted elsewhere than at its own place in the tree. An absolute link in the inner view leads below its mount point.
`warm` of the link fetches another file, exits with 0, and leaves the job's cold. If there is no such file, it refuses the link.

**Cause.** `viewTree.Outside` sees that the link stays in the mount, but leaves it to `Absolute`, which counts from the top of the tree and not from the mount point.

**Fix.** `Outside` counts such a link from the mount point.

**Test.** The script, and `TestAnAbsoluteLinkLeadsWhereTheMountsSay`.

**Cost.** None.
