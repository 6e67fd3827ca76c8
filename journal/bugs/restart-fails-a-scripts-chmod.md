# A restart failed a script's `chmod`

- **Found by** the tester of the fixes to layers.
- **How it showed.** It had no order against another node's `mkdir`. It was never released.
- **Cause.** [The layer had no witness](restart-fails-a-later-step.md).
- **Fix.** It gets another.
- **Test.** `TestAResumedLayerHasAWitness` and `e2e/bugs/layers/restart-fails-a-scripts-chmod.sh`.
- **Cost.** None.
