# A stopped job undid another's `chmod`

- **Found by** the tester of the layers' last fixes.
- **How it showed.** `agent --stop` ended a job that had only written in a directory. That got its old mode back in `DIR`, where another job had opened it.
- **Cause.** Without a view, a directory is in doubt, and since [an earlier fix](upgraded-jobs-chmod-is-lost.md) it is disputed. That was never released.
- **Fix.** A `chmod`'s mark has the directory's style from before. One in doubt that still has that style is unchanged.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/stopped-job-undoes-anothers-chmod.sh`.
- **Cost.** An optional field in `history.json`. If both jobs' copies are in doubt, differing modes are still disputed.
