# A link to a copy takes a running job's writes

- **Found by** the tester of the fixes for a Slurm job's `DIR`.
- **How it shows.** A job's `DIR` is the link `latest`. While it runs, the user copies that directory with `cp -a`, points the link at the copy, and a second job saves its model there. The first job's model then replaces that one, its own directory gets nothing, and both succeed.
- **Cause.** The copy has the same ID, so `dir` in `layer/receive.go` takes it for a directory that has [moved with its link](moved-link-passes-an-unsaved-layer.md).
- **Test.** `e2e/bugs/layers/link-to-a-copy-takes-a-running-jobs-writes.sh`.

Open. A move to another disk leaves the same two directories, and there the job must follow the link. Always going by the resolved path was tried, and broke that. Preferring it while it can be written wasn't tried.
