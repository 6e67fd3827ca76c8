# `warm` misses a link out of an inner view

**Found by** the tester of the fixes to reads. Script: `e2e/bugs/reads/warm-misses-a-link-out-of-an-inner-view.sh`. cbeea918 has it too.

A plain path leads into an inner view, where a link leads back to the outer one. `warm` refuses that path. A glob counts the link as not followed, and exits with 0.

**Cause.** Such a target names only the inner view, so the agent doesn't know of the outer.

**Not tried.** The target could begin in the outer view, as [those with links do](warm-follows-a-link-past-an-inner-view.md). But `--pin` and `keep` would then refuse plain paths that work now.

Open.
