# A dead reader stopped a restored taker

**Found by** the tester of the source's fixes. Script: `e2e/bugs/source-machines/dead-reader-stops-a-restored-taker.sh`.

Only the taker and `source.catalog_copy` are restored. One reader has a snapshot that the destination has yet to get, and another is down. The destination is refused until the operator speaks, so no snapshot comes and no pin is evacuated.
`status` says that both sites have lost snapshots, which is false. That breaks `docs/machines.md`, by which a dead reader has no effect, and OPS1.

**Cause.** In `spareReaders` (`internal/source/team/yield.go`), `hasAll` needs `seen.Number > 0`, and a destination that has lost nothing sends 0. `yield` no longer hands over while any reader is silent.

A regression from 017f4ca9. cbeea918 and the commit before hand over to the reader.

**Fix.** The taker yields at once again, and [its heir does the waiting](restored-taker-yields-to-a-less-old-reader.md), only if the witnesses show a loss. The script is the test.

**Cost.** The wait moves to the heir: after a loss that the witnesses show, a dead reader still holds up new jobs until the operator acts.
