# A job with a subtree warms another snapshot

**Found by** a tester of the clients. In a job with `--farsnap-subtree`, `cd /data; farsnap warm '**/*.tar'` fetched the whole tree's shards from the newest snapshot, and exited 0 with the job's own cold. Without the flag, the same script warms the job's snapshot. That breaks WARM1, WARM3 and SLURM1.

**Cause.** The directories above the subtree are a tmpfs of `slurm.show`. `warm.locator` knows only views' mounts, so it takes such a path for one in no view.

**Script.** `e2e/bugs/slurm/subtree-job-warms-another-snapshot.sh`.

**Fix.** The locator knows that tmpfs, and gives such a path to the job's view, from the top of the tree. As with `--pin`, a directory above the subtree then means all of it, and any other path or glob there is refused.

**Tests.** `warm.TestAPathAboveAJobsSubtreeMeansTheJobsView` and `warm.TestWhatLiesAboveASubtreeIsNotTakenForItsTop`.
