# `warm` took a link to an outer view that is elsewhere

**Found by** the tester of the fixes to `warm`. Script: `e2e/bugs/reads/warm-takes-a-link-to-an-outer-view-that-is-elsewhere.sh`. It came with [an earlier fix](warm-misses-a-link-out-of-an-inner-view.md).

A view of the whole tree lies in one of another pin, and is also bound at the source's path. `warm` of an absolute link in it fetched the outer view's file, exited with 0, and left the job's cold.

**Cause.** `viewTree.Outside` gave the outer view each absolute link into the tree, even if that view wasn't mounted where the link led.

**Fix.** The target says where the outer view is mounted, and a link goes there only if it leads below that point. Any other means what it would without an outer view.

**Tests.** The script, and `TestALinkLeadsToTheOuterViewOnlyWhereThatIsMounted`.

**Cost.** Three optional fields of `OuterView`. A link that reaches the outer view by another mount of it, or through a local link, isn't followed there: it is read in the inner view if that has its path.
