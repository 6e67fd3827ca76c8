# A new hard link counts twice

Found by the tester of the fixes to pins. Script: `e2e/bugs/keep/new-hard-link-counts-twice.sh`.

A kept file of 60 MiB gets a second name in its directory, which sorts before the first. The rule then needs 120 MiB, and is unfit.

**The promise.** Hard links to a file of 64 KiB or more count once.

**The cause.** The diff adds the new name first. `removeFile` of the old entry, which had one link and was never remembered, then forgets that name in its place.

Open.
