# A restart failed a later step

- **Found by** the tester of the [order of changes](../order-of-changes.md), which caused it. It was never released.
- **How it showed.** Changes long after the restart had no order.
- **Cause.** Only a new layer got a witness.
- **Fix.** The next agent gives each running one another.
- **Test.** `TestAResumedLayerHasAWitness` and `e2e/bugs/layers/restart-fails-a-later-step.sh`.
- **Cost.** None.
