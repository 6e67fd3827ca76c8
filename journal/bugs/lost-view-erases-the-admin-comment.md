# A lost view erases a job's `AdminComment`

**Found by** a tester of jobs. An operator set a job's `AdminComment` to `grant-17`, and the job lost its view. The comment became `+=farsnap:lost-view`.

**Promise.** The comment gains the mark ([Slurm](../../docs/slurm.md)).

**Cause.** `cancelJob` (`internal/worker/slurm/watch.go`) runs `scontrol update AdminComment+=…`. Slurm 22.05 doesn't append there: it stores the value, with the `+=`, in place of the old one. It came with [the fix for `srun`](srun-succeeds-just-after-losing-its-view.md); d25255d never touches the comment.

**Test.** `e2e/bugs/slurm/lost-view-erases-the-admin-comment.sh`.

**Fix.** `addComment` reads the comment, and writes it back with the mark. An operator's change between the two is lost.
