# `warm` misses a link out of a bound directory

**Found by** the tester of the fixes to `warm`. Script: `e2e/bugs/reads/warm-misses-a-link-out-of-a-bound-directory.sh`. It is what [an earlier fix](warm-misses-a-link-out-of-an-inner-view.md) left. cbeea918 has it too.

A directory of one view is bound in another, and a relative link leads out of it. `warm` of the link fetches the inner view's file, exits with 0, and leaves the job's cold.

**Cause.** A `..` leaves for the outer view only at the inner view's top, and here the mount begins below that.

Open.
