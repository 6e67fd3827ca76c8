# `warm` refuses plain paths in many inner views

**Found by** the tester of the fixes to `warm`. Script: `e2e/bugs/reads/warm-refuses-plain-paths-in-many-inner-views.sh`. It came with [an earlier fix](warm-misses-a-link-out-of-an-inner-view.md).

With 150 views in one other, `warm` of a plain path in each says that too many are mounted. With 100 it works.

**Cause.** Each inner view's key in `Task.treeOf` lists all views in the outer one. So the bytes that count against `maxTreesBytes` grow with the square of their number.

Open.
