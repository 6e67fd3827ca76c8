# A neighbour's copy failed a running job's step

- **Found by** the second tester of the [order of changes](../order-of-changes.md).
- **How it showed.** The step waited for an ended job's copy to their `DIR`, and got no view in time.
- **Cause.** Every step waited so, though only a new layer reads `DIR`.
- **Fix.** A job that has its layer doesn't wait.
- **Test.** `TestANeighboursCopyHoldsUpNoStepOfARunningJob` and `e2e/bugs/layers/neighbours-copy-fails-a-running-jobs-step.sh`.
- **Cost.** None.
