# A cancelled job's log revived its old draft

- **Found by** the tester of the [order of changes](../order-of-changes.md), which caused it. It was never released.
- **How it showed.** It replaced the result of a job that had completed since the cancellation.
- **Cause.** The log widened the draft's span, and an overlap went to the job that was active last.
- **Fix.** That rule is gone. A job on one node has a witness too, and without it the copy is refused.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/cancelled-jobs-log-revives-its-old-draft.sh`.
- **Cost.** None.
