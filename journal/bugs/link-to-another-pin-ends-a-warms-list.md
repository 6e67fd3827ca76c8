# A link to another pin ends a `warm`'s list

**Found by** the tester of the fixes to `warm`. Script: `e2e/bugs/reads/link-to-another-pin-ends-a-warms-list.sh`. It came with [an earlier fix](warm-misses-a-link-out-of-an-inner-view.md).

A line of a list is a link out of an inner view, to one of another agent or of another pin than `--pin`. `warm` fails, names no line, and leaves the good lines cold. It should leave out only that one.

**Cause.** The error of `outerView.open` is no `glob.DeadEnd`, so `selectAll` doesn't take it for a bad line.

**Fix.** That error makes a bad line, both when the line is checked and when its directory or glob is walked.

**Test.** The script, and `TestALinkToARefusedViewSpoilsOnlyItsLine`.

**Cost.** None. What the walk of that line found before the link is still fetched.
