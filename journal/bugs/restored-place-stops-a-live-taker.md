# A restored place stopped a live taker

**Found by** the fixer of restores, following a tester's lead. Script and test: `e2e/bugs/machines/restored-place-stops-a-live-taker.sh`.

`source.catalog_copy` was replaced by a backup while the taker ran. It exited, saying that another machine had its address.

**Cause.** Any other reign with its own address counted as such a machine's, also an earlier one.

**What failed.** Counting only a later reign, and beginning a new one otherwise. That could make [two takers](restored-place-makes-two-takers.md), so it was undone, and the bug is open.

The lead was a hold that leaked once in such a restore. That didn't show, whether the place was replaced before or after `hold` took effect.
