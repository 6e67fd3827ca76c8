# A job that was once large is never spared

**Found by** the tester of the stores' fixes. A named pin that had once read much lost even 4 MB to any later pass.

**Cause.** [A job's size](several-large-jobs-evict-a-small-jobs-files.md) never fell.

**Fix.** It is at most four times what the job has now.

**Tests.** `TestAJobThatWasOnceHeavyCanBeLight`, and the script.

**Cost.** None.

The script failed once after the fix, on a busy machine. That is untraced.
