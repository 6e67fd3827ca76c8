# A repointed link takes a running job's writes

- **Found by** the tester of the fixes for a Slurm job's `DIR`.
- **How it shows.** A Slurm job's `DIR` is the link `latest`. While it runs, the user points the link at another directory, and a second job saves its model there. The first job's model then replaces that one, its own directory gets nothing, and both succeed.
- **Cause.** Each copy [follows the given path](moved-link-passes-an-unsaved-layer.md) again. The receiver in `layer/receive.go` sees that the directory there has another ID, and writes to it even though the job's own is still at `Resolved`.
- **Test.** `e2e/bugs/layers/repointed-link-takes-a-running-jobs-writes.sh`.
- **Fix.** A copy goes to `Resolved` if that still has the job's directory, and the given path doesn't. `TestACopyGoesToTheDirectoryThatItsJobStartedWith` has the cases.
- **Cost.** A copy by a path with links reads one or two more manifests. A node that joins the job after the link has moved still takes the new directory.
