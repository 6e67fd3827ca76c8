# `warm` refused an inner view's absolute link

**Found by** the tester of the fixes to reads. It came with the fix of [warm-follows-a-link-past-an-inner-view](warm-follows-a-link-past-an-inner-view.md).
A link in an inner view of a subtree led to a file of the outer view. `warm` refused a path through it, and a glob left its file cold.

**Cause.** An absolute link was resolved in the view that has it. Linux starts again from the root, and so meets the outer view first.

**Fix.** It is resolved in the view where the path began, and in the inner one only if it lies outside that.

**Tests.** The script, and `TestEveryWayIntoAnInnerViewMeansItsFiles`.

A path that begins in the inner view has [a fix of its own](warm-misses-a-link-out-of-an-inner-view.md).

**Cost.** None known. It was not timed.
