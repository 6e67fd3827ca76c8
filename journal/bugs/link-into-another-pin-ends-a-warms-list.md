# A link into another pin ends a `warm`'s list

**Found by** the tester of the fixes to `warm`. Script: `e2e/bugs/reads/link-into-another-pin-ends-a-warms-list.sh`.

A line of a list is a link or glob that leads into an inner view of another pin than `--pin`. `warm` fails, names no line, and leaves the good lines cold. It should leave out only that one.

**Cause.** A cover's error is neither a `glob.DeadEnd` nor `errLeadsOut`, so `selectAll` doesn't take it for a bad line.

**Fix.** Any view that a walk can't open spoils only its line. The script is the test.

**Cost.** None known.
