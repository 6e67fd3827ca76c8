# A cancelled job's later removal loses

- **Found by** the second tester of the fixes to layers.
- **How it shows.** A file stays that another cancelled job had written earlier.
- **Cause.** A removal has no time, so it counts from the cancellation.
- **Fix.** The kernel tells the agent of the removal, as in [the model](../order-of-changes.md).
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/cancelled-jobs-later-removal-loses.sh`.
- **Cost.** If the agent has missed that, the cancelled job's layer may stay unsaved.
