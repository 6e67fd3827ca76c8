# An opened file with a far time undid a write

- **Found by** the work on [the clamped time](copy-up-clamps-a-far-time.md).
- **How it showed.** A job that only opened a file of 1601 for writing put the snapshot's contents over another job's.
- **Cause.** The clamped time passed for a write.
- **Fix.** The snapshot's time is clamped too, before they are compared.
- **Test.** `TestOpeningAFileWithAFarTimeIsNoChange` and `e2e/bugs/layers/opened-file-with-a-far-time-undoes-a-write.sh`.
- **Cost.** None.
