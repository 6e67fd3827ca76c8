# `warm` missed a link out of a bound directory

**Found by** the tester of the fixes to `warm`. Script: `e2e/bugs/reads/warm-misses-a-link-out-of-a-bound-directory.sh`. It is what [an earlier fix](warm-misses-a-link-out-of-an-inner-view.md) left. cbeea918 has it too.

A directory of one view is bound in another, and a relative link leads out of it. `warm` of the link fetched the inner view's file, exited with 0, and left the job's cold.

**Cause.** A `..` left for the outer view only at the inner view's top, and here the mount begins below that.

**Fix.** The target says which directory shows at the mount point, and a `..` from that one goes on in the outer view.

**Tests.** The script, and `TestALinkLeadsOutOfABoundDirectory`.

**Cost.** If the outer view is of another agent, or of another pin than `--pin`, such a link is refused, even one that leads back in.
