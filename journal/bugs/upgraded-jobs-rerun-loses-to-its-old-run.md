# An upgraded job's rerun lost to its old run

- **Found by** the tester of the layers' last fixes.
- **How it showed.** A job that began under ca881442 was requeued from a hung node. The abandoned run's draft beat the rerun's result.
- **Cause.** [Comparing job ids](upgraded-nodes-later-write-loses.md) took two runs for one. That was never released.
- **Fix.** Only a job's first run is matched by its id.
- **Test.** `TestAnEarlierReleasesLayerKnowsItsJobsOtherNodes` and `e2e/bugs/layers/upgraded-jobs-rerun-loses-to-its-old-run.sh`.
- **Cost.** The nodes of a job that was requeued before the upgrade can still pass for two jobs.
