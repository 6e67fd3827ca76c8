# Ending one pin dropped another's hydrated files

Found by a tester of the stores. Script: `e2e/bugs/stores/unpin-drops-anothers-files.sh`.

With the link cut, a job could no longer read 8 files that it had hydrated, from stores that were nearly empty.

**Cause.** Releasing a label deleted its blocks, and tidying a kept segment dropped the unlabelled ones without any pressure.

**Fix.** A release only unlabels, and tidying moves those blocks to probation. Reclaiming drops the ones that no live snapshot has.

**What failed.** Left to its usual minute, reclaiming freed an ended pin's space too late for another script. A release now starts it.

**Shown by** `store.TestBlocksStayHydratedWhenTheirPinEnds`.
