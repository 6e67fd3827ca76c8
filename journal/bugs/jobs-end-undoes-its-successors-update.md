# A job's end undoes its successor's update

- **Found by** the tester of the fixes to layers and Slurm. It was never released.
- **How it shows.** A Slurm step writes a file. A second job starts with that copy, appends to it and ends. When the Slurm job ends, without another write, the addition is lost. Both succeed.
- **Promise.** `writable.md`: "None sees another's writes while it runs", and a job copies "what it has changed". "The later to end wins" can be read to allow it, but the second job had already built on this very write.
- **Cause.** `isWanted` in `layer/receive.go` copies each `Own` path again at the end if another job has changed it, even one that started from that copy.
- **Fix.** A path is copied again only over a job that started before the step's copy.
- **Test.** `TestOlderContentsNeverComeBack` and `e2e/bugs/layers/jobs-end-undoes-its-successors-update.sh`.
- **Cost.** None.

**This changes a promise.** "The later to end wins" no longer holds against a job that started from a step's copy, since that lost its update. `TestALayerBelongsToOneRun` checked the old rule in just that order,
and now starts the other job first. A second reader found the old test right by the old promise. `TestOlderContentsNeverComeBack` and the script check the new rule.
