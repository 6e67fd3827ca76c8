# A job that was once large is never spared

**Found by** the tester of the stores' fixes. A named pin that had once read much lost even 4 MB to any later pass.

**Cause.** [A job's size](several-large-jobs-evict-a-small-jobs-files.md) never fell.

**Fix.** It is at most four times what the job has now.

**Tests.** `TestAJobThatWasOnceHeavyCanBeLight`, and the script.

**Cost.** None.

## The remains of large jobs

The script then failed once on a busy machine, and in 24 of 29 runs with eight at once on four cores.

**Cause.** That fix let the remains of every large job pass for light, at four times their size. So the first pass's remains filled the light jobs' half, and took them over the quarter
at which second copies go. The small job lost its second copies in every run that was traced. It lost files too when it was left out on their owner, which depended on the order of the segments.

**Fix.** Remains come last, never keep second copies, and don't count for the quarter. A job that fetches again starts its size from what it has.

**Test.** `TestTheRemainsOfLargeJobsDisplaceNoLightOne`.
