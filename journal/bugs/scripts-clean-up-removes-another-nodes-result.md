# A script's clean-up removed another node's result

- **Found by** the tester of the fixes to writable layers. It was never released.
- **How it showed.** After `rm out/*; srun write`, the second node's file was gone.
- **Cause.** The removal was dated by the end of the next step on its node.
- **Fix.** Within a job, writes are ordered by their ctimes, and a removal takes no other node's file.
- **Test.** `TestAScriptsCleanUpTakesNoOtherNodesResult` and `e2e/bugs/layers/scripts-clean-up-removes-another-nodes-result.sh`.
- **Cost.** A time for each path in the history.
