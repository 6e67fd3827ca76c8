# A cancelled job's `mkdir` revived its old removal

- **Found by** the tester of the [order of changes](../order-of-changes.md), which caused it. It was never released.
- **How it showed.** It removed the result of a job that had completed since the cancellation.
- **Cause.** What a new directory had replaced was dated by that directory.
- **Fix.** The witness keeps the time at which the name lost it.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/cancelled-jobs-mkdir-revives-its-old-removal.sh`.
- **Cost.** For a directory of the snapshot that is only a span, so the cancelled job's layer may stay unsaved.
