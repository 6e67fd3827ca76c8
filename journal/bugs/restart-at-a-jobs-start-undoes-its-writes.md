# A restart at a job's start undid its writes

- **Found by** the tester of jobs that write.
- **How it showed.** The job had two layers, and the unused one was copied out last.
- **Cause.** A repeated request wasn't matched with its first layer.
- **Fix.** A process's earlier layer ends before it gets another. One without changes writes nothing anyway.
- **Test.** `TestAProcessThatAsksAgainHasOneLayer` and `e2e/bugs/layers/restart-at-a-jobs-start-undoes-its-writes.sh`.
- **Cost.** None.
