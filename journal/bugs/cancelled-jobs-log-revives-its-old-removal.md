# A cancelled job's log revived its old removal

- **Found by** the tester of the [order of changes](../order-of-changes.md), which caused it. It was never released.
- **How it showed.** It removed the result of a job that had completed since the cancellation.
- **Cause.** As for [a draft](cancelled-jobs-log-revives-its-old-draft.md).
- **Fix.** Likewise, and the witness hears of removals.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/cancelled-jobs-log-revives-its-old-removal.sh`.
- **Cost.** None.
