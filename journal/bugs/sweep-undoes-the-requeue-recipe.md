# The sweep undid the recipe for a requeue

**Found by** a tester of Slurm and warming. The manual said to run `farsnap pin` before requeueing a finished job. A sweep between the two ended the pin again.

**Cause.** The job's own name couldn't start afresh, and the sweep ends any such pin whose job isn't queued.

**Fix.** The run starts its name afresh by itself, as in [reused-job-id-fails](reused-job-id-fails.md), and the recipe has left the manual.

**Test.** `TestEachStartIsJudgedAnew`, and `e2e/bugs/slurm/sweep-undoes-the-requeue-recipe.sh`.
