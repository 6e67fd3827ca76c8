# A late node follows a repointed link

- **Found by** the tester of the fixes for a Slurm job's `DIR`.
- **How it shows.** A job on two nodes has the link `latest` as its `DIR`. The user points that at another directory before the job's first step on its second node. That node starts from the other directory, and replaces another job's model there. The first node's writes go to the job's own directory, and the job succeeds.
- **Cause.** The loader in `layer/load.go` opens the given path, even if the run's start is noted at `Resolved`. [The fix for copies out](repointed-link-takes-a-running-jobs-writes.md) then keeps each node with the directory that it loaded.
- **Test.** `e2e/bugs/layers/late-node-follows-a-repointed-link.sh`.

Open, and there was no time to build a fix. Each node resolves the path at its first step, so the late one would have to be told what the first found.
