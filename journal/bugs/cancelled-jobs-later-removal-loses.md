# A cancelled job's later removal loses

- **Found by** the second tester of the fixes to layers.
- **How it shows.** A file stays that another cancelled job had written earlier.
- **Cause.** A removal has no time, so it counts from the cancellation.
- **Fix.** A removal has a span, as in [the model](../order-of-changes.md). Where that overlaps the change of a job that ran beside it, the later job wins.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/cancelled-jobs-later-removal-loses.sh`.
- **Cost.** Against a job that began after the cancellation there may be no order. The cancelled job's layer then stays unsaved.
