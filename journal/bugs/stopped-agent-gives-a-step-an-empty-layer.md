# A step got an empty layer after `agent --stop`

- **Found by** the tester of jobs that write.
- **How it showed.** It read the snapshot's file in place of the job's edit.
- **Cause.** Nothing said that the run had had a layer.
- **Fix.** A file beside the job's record does, and the step is refused.
- **Test.** `TestALayerBelongsToOneRun` and `e2e/bugs/layers/stopped-agent-gives-a-step-an-empty-layer.sh`.
- **Cost.** None.
