# A late copy was published after a newer one

Found by a tester of the source's answers. Monday's copy was renamed into place after Tuesday's, and new jobs saw Monday. Age was the newest ctime, which in a copy says when it was copied.

A copy's age now also has the date in its name, its top's birth time, and its newest mtime. It is older if its date is. Otherwise no one sign is enough: an mtime can be set back, a directory can be recycled, and numbers can rotate.
So one that was begun earlier must have newer files, and one that was begun later is refused only if its files are older and its number isn't higher. A date in the future is ignored. The source's [guard](../going-backwards.md) gets the ctime and the date.

Tests: `directory.TestCopiesNeverGoBackwards`, `TestDatesInNames`. Cost: copies named by local time are refused for the hour that repeats in autumn. Old data copied anew under a higher number still counts as new.

Script: `e2e/bugs/source-answers/late-copy-goes-backwards.sh`.
