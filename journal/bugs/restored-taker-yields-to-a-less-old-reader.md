# A restored taker yielded to a less old reader

**Found by** the tester of the source's fixes. Script: `e2e/bugs/source-machines/restored-taker-yields-to-a-less-old-reader.sh`.

The taker, `source.catalog_copy`, the catalog node and one reader are restored from before a pin. That reader's backup is one snapshot newer than the taker's. A second reader, which both know, has kept its disk and starts late.
Nobody waits for it, and the pin ends with `ESTALE`. That breaks PIN1, and "Until each reader has called, replication and new jobs wait" in `docs/machines.md`. No read is wrong.

**Cause.** `yield` and `spareReaders` in `internal/source/team/yield.go` hand over to any reader that is ahead, though it is short of the number that the witnesses have seen. `reader.Handover` sets `appointed` for that as for the operator's word, so the heir never waits.

It is a gap in 89cbc82b. cbeea918 has it too.

**Fix.** An heir waits and yields in its turn, but only for a number above the token's and its own. So the reign can't go back to the first taker for what that adopted alone. The script is the test.

**What failed.** Having the first taker wait for every reader. A dead one then [stopped a site whose destination was intact](dead-reader-stops-a-restored-taker.md).

**Cost.** After a restore, the reign can move more than once, and new jobs wait meanwhile.
