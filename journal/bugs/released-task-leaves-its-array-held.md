# A released task left its array held

- **Found by** the tester of jobs that write.
- **How it showed.** The other tasks never started.
- **Cause.** An array with a pin no longer counted as waiting.
- **Fix.** It does while it has tasks that have never run.
- **Test.** `TestAWarmFollowsItsJob` and `e2e/bugs/layers/released-task-leaves-its-array-held.sh`.
- **Cost.** None.
