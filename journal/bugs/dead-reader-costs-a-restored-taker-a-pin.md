# A dead reader cost a restored taker a pin

**Found by** the tester of the source's fixes. Script: `e2e/bugs/source-machines/dead-reader-costs-a-restored-taker-a-pin.sh`.

Only the taker and `source.catalog_copy` are restored, from before a pin whose snapshot the site has renamed. One reader is up with its disk, and another is down. The job gets `EIO`, though its snapshot is whole and the site still holds it. That breaks PIN1.

**Cause.** `yield` in `internal/source/team/yield.go` no longer hands over while any reader is silent. The destination is whole, so `spareReaders` finds no heir either, and the taker recovers from the destination.
That has the trees, but only the reader has the driver's record, which follows a rename. The taker logs "a snapshot can't be held again", and the reader then mirrors its state.

A regression from 017f4ca9. cbeea918 and the commit before hand over, and the pin reads.

**Fix.** The taker yields at once again, and [its heir does the waiting](restored-taker-yields-to-a-less-old-reader.md), only if the witnesses show a loss. The script is the test.
