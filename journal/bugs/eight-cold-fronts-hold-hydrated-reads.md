# Eight cold fronts hold their user's hydrated reads

**Found by** a tester of jobs, in what [the fix for a cold front](cold-front-holds-hydrated-reads.md) left. It takes only plain use. A job of twelve workers read each warmed image and then its cold label. The same user's next job began 30 s later, and read only the 1,200 images. That took 59 and 62 s, and 1.3 s if the first job had ended.

**Promise.** Hydrated reads don't wait behind cold ones, and if a front lags, a follower takes over within about a second.

**Cause.** The first job's own followers offer to lead, and fill all eight places. `mayExtend` (`internal/meta/lists/list.go`) then refuses every offer of that user, even from another job. `Follower.Placed` restores the credit after a refusal, so the view waits on. d25255d has it too.

**Test.** `e2e/bugs/crowd/eight-cold-fronts-hold-hydrated-reads.sh`.

**Fix.** The bound holds only for a job that has a front already. The reads took 2.2 s. `TestOneJobsOffersToOvertakeColdFrontsAreBounded` shows it too.

**Cost.** A long cold start of many jobs gains a front every 2 s, up to one for each job. That wasn't measured on a large burst.

[Jobs on one pin](eight-cold-fronts-hold-their-pins-reads.md) needed another fix.
