# `warm` takes the inner view's file if the outer view is refused

**Found by** the tester of the fixes to `warm`. Script: `e2e/bugs/reads/warm-takes-the-inner-file-if-the-outer-view-is-refused.sh`. It is what [an earlier fix](warm-misses-a-link-out-of-an-inner-view.md) left. cbeea918 has it too.

An absolute link in an inner view leads to the outer one, which is of another pin than `--pin`. `warm` fetches the inner view's file of that path, exits with 0, and leaves the job's cold.

**Cause.** If the outer view can't be opened, `Matcher.resolve` tries the inner one, though the mounts say that the link doesn't lead there.

**Fix.** It returns the error.

**Test.** The script, and `TestAnAbsoluteLinkLeadsWhereTheMountsSay`.

**Cost.** Such a link needs a `warm` without `--pin`.
