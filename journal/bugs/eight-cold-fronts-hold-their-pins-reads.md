# Eight cold fronts hold hydrated reads on their own pin

**Found by** a developer, in what [the fix for a user's other jobs](eight-cold-fronts-hold-hydrated-reads.md) left. With the second job on the first one's pin, its 1,200 hydrated files took 59 s.

**Promise.** Hydrated reads don't wait behind cold ones.

**Cause.** A list knows a job by its user and pin, so `mayExtend` (`internal/meta/lists/list.go`) took the second job for one of the first one's followers.

**Fix.** On one pin, a follower can beat a cold front only by leaving files out, or by reading several at once. Its offer now says whether it does either, and is refused only if its job has a front that said the same.

**Rejected.** A follower whose offer is refused could ask the stores until it meets a cold block. But when a stall of a large burst ends, many might find hydrated blocks at once, and become fronts.

**Cost.** A job can gain [a few more fronts](threaded-cold-fronts-hold-their-pins-reads.md), one every 2 s. That wasn't measured on a large burst. Two programs on one pin that leave out about as many files still count as one.

**Tests.** `TestAnOfferSaysWhyTheFollowerMayBeFaster`, `TestOneJobsOffersToOvertakeColdFrontsAreBounded` and `e2e/bugs/crowd/eight-cold-fronts-hold-their-pins-reads.sh`.
