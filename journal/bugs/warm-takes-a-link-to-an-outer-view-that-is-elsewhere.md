# `warm` takes a link to an outer view that is elsewhere

**Found by** the tester of the fixes to `warm`. Script: `e2e/bugs/reads/warm-takes-a-link-to-an-outer-view-that-is-elsewhere.sh`. It came with [an earlier fix](warm-misses-a-link-out-of-an-inner-view.md).

A view of the whole tree lies in one of another pin, and is also bound at the source's path. `warm` of an absolute link in it fetches the outer view's file, exits with 0, and leaves the job's cold.

**Cause.** `viewTree.Outside` gives the outer view each absolute link into the tree, even if that view isn't mounted where the link leads.

Open.
