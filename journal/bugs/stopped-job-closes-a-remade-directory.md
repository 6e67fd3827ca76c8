# A stopped job closed a directory that another had made again

- **Found by** a tester of the layers' last fixes.
- **How it showed.** `agent --stop` ended a job that had only written in a directory, which another job had removed and made again. The layer stayed unsaved, and the directory got the snapshot's narrower mode.
- **Cause.** Without a view, a directory may have had a `chmod`, and since [an earlier fix](upgraded-jobs-chmod-is-lost.md) it is disputed. That was never released. [The next fix](stopped-job-undoes-anothers-chmod.md) knew the old style only from another's `chmod`.
- **Fix.** The mark of a directory that replaces the snapshot's has that one's style. One in doubt that still has it is unchanged.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/stopped-job-closes-a-remade-directory.sh`.
- **Cost.** A copy looks up each such directory, and its subdirectories, in the view. If neither job's copy has a view, differing modes are still disputed.
