# `warm` refused plain paths in many inner views

**Found by** the tester of the fixes to `warm`. Script: `e2e/bugs/reads/warm-refuses-plain-paths-in-many-inner-views.sh`. It came with [an earlier fix](warm-misses-a-link-out-of-an-inner-view.md).

With 150 views in one other, `warm` of a plain path in each said that too many were mounted. With 100 it worked.

**Cause.** Each inner view's key in `Task.treeOf` listed all views in the outer one. So the bytes that count against `maxTreesBytes` grew with the square of their number.

**Fix.** The key leaves the outer view out. That is counted once, when a link leads there.

**Tests.** The script, and `TestManyInnerViewsShareTheirOuterOne`.

**Cost.** None known. Each target still carries the list of those views to the agent.
