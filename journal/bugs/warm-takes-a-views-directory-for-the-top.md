# `warm` takes a view's directory for the top of the tree

**Found by** a tester of jobs. A user stood in `projects/vision` of a view that was mounted below a directory closed to them, as after `sudo -u`. They could read `train/f0`, but `warm train` took the tree's own `train`, and `warm .` the whole tree. Both exited with 0. The same happens in a shell whose view has been unmounted. `estimate` and `evict` share that code.

**Promise.** A path in a mounted view means that file in that view's snapshot.

**Cause.** `locate` (`internal/worker/warm/locate.go`) finds the working directory's view by its path. If `Getwd` fails, or `visibleAt` can't open the mount point, it takes the path for one from the top of the tree. d25255d has it too.

**Fix.** The kernel says which mount the working directory is in. If that is a view, or has been unmounted, and the directory's path doesn't lead to it, relative paths are refused.

**Test.** `TestWarmRefusesARelativePathInAViewThatItCantPlace` and `e2e/bugs/mounts/warm-takes-a-views-directory-for-the-top.sh`.
