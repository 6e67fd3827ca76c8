# A late node saw another job's writes

- **Found by** the tester of jobs that write.
- **How it showed.** Two tasks of one step read different contents.
- **Cause.** Each node copied `DIR` in at its first step.
- **Fix.** Before `DIR` changes under a run that lacks some nodes, its state is set aside as hard links, and those nodes copy that.
- **Test.** `TestALayerBelongsToOneRun` and `e2e/bugs/layers/late-node-sees-another-jobs-writes.sh`.
- **Cost.** Then a link for each kept file, and replaced files keep their room until the job ends.
