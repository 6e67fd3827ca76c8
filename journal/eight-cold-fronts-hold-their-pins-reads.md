# Eight cold fronts hold hydrated reads on their own pin

**Found by** a developer, in what [the fix for a user's other jobs](eight-cold-fronts-hold-hydrated-reads.md) left. With the second job on the first one's pin, its 1,200 hydrated files take 59 s.

**Promise.** Hydrated reads don't wait behind cold ones.

**Cause.** A list knows a job by its user and pin, so `mayExtend` (`internal/meta/lists/list.go`) takes the second job for one of the first one's followers.

**Not tried.** A follower whose offer is refused could ask the stores until it meets a cold block. But when a stall of a large burst ends, all followers might find hydrated
blocks at once, and become fronts that each take a whole region from the stores. That needs a measurement on a large burst.

**Test.** `e2e/bugs/crowd/eight-cold-fronts-hold-their-pins-reads.sh`.

Open.
