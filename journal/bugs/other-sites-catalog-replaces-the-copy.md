# A second site's catalog replaces the `directory` driver's copy, and an evacuated pin ends

Found by a tester of the operator's tools, in a random run of faults. Script: `e2e/bugs/sites/other-sites-catalog-replaces-the-copy.sh`.

`source.dir` and the first site's catalog node are lost together, and a second site calls first. The source recovers from that site, and saves the result over its copy of the catalog. Only the
copy had the tree of the first site's evacuated pin, so that pin ends. With the second site down, it reads on. d25255d keeps no copy.

**The promise.** PIN1. `docs/failures.md` says that all pins of the `directory` driver come back from the copy, and the changelog that they do when the source recovers from another destination.

**The cause.** `catchUpBackup` (`internal/source/backup.go`) saves as soon as the catalog has a snapshot that the copy lacks, though a destination on the roll has yet to list its pins.
`gapsLocked` (`internal/source/relist.go`) then finds no such tree in the copy.

**The fix.** A source with several destinations restores its copy before it borrows from any. The recovery keeps those trees, so the next copy has them too.

The script is the test.
