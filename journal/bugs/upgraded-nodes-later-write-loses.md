# An upgraded node's later write loses

- **Found by** the second tester of the [order of changes](../order-of-changes.md).
- **How it showed.** A job of two nodes runs through the upgrade from ca881442, and the earlier of their writes is kept.
- **Cause.** A layer of that release doesn't name its run, so the nodes passed for two jobs.
- **Fix.** Each copy notes its job's id in the history, which that release's layers have in the name of their job file. Where a run has no name, the ids are compared. The components of a heterogeneous job have different ids, and what ca881442 itself copied has no history, so those still go by their ends.
- **Test.** `TestAnEarlierReleasesLayerKnowsItsJobsOtherNodes` and `e2e/bugs/layers/upgraded-nodes-later-write-loses.sh`.
- **Cost.** An optional field in `history.json`.
