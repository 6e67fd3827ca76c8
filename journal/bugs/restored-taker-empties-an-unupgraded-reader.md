# A restored taker emptied a reader of the last release

**Found by** the tester of the source's fixes. Script: `e2e/bugs/source-machines/restored-taker-empties-an-unupgraded-reader.sh`.

The taker, `source.catalog_copy` and the catalog node are restored from before a pin, and the taker gets the newest package. The reader is up with its disk, and still runs cbeea918. The pin ends with `ESTALE`, which breaks PIN1. No read is wrong.

**Cause.** `yield` in `internal/source/team/yield.go` now reads only `MachineReport.Last`, which that reader doesn't send, and no longer `Newest`. `Follow` then counts it as having called with nothing.

A regression from 89cbc82b: a taker of cbeea918 hands over, and the pin reads.

**Fix.** At its start the taker goes by such a reader's number, as before. The script is the test.

**Left.** A reader of cbeea918 that is late is still emptied.

**Cost.** None known. It was not timed.
