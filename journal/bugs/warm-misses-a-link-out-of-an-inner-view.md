# `warm` missed a link out of an inner view

**Found by** the tester of the fixes to reads. Script: `e2e/bugs/reads/warm-misses-a-link-out-of-an-inner-view.sh`. cbeea918 has it too.

A plain path led into an inner view, where a link led back to the outer one. `warm` refused that path. A glob counted the link as not followed, and exited with 0.

**Cause.** Such a target named only the inner view, so the agent didn't know of the outer.

**Fix.** The optional field `WarmTarget.outer` names the outermost view. A `..` from [the top of the inner mount](warm-misses-a-link-out-of-a-bound-directory.md) goes on there. So does an absolute link into the tree that leads [below the outer view's mount point](warm-takes-a-link-to-an-outer-view-that-is-elsewhere.md), but not below the inner one's.
The outer view is opened only then, so `--pin` still takes every path that stays in the inner one. `keep` ignores it, since a rule is a path in one tree.

**Tests.** The script, `TestALinkLeadsOutOfAnInnerView` and `TestALinkThatStaysInAnInnerViewNeedsNoOuterOne`.

**Cost.** If the outer view is of another agent, or of another pin than `--pin`, a glob over a link that only it can resolve is refused.
