# Rules took more memory than was counted

**Found by** the tester of `keep`, as a suspicion, and shown by measuring the heap.

**Cause.** A step that had looked up a file had a map for it, and one that led on had another. Neither was charged. A listed file took 1,566 bytes and counted as 896. A match of `/*/f`
took 1,578 and counted as 640. So the leader's limit of 512 MiB could be passed two and a half times.

**Fix.** The first map is now a slice, and the rest is charged. In five shapes of rule, the count is within a third of the heap.

**Test.** `TestARuleIsChargedTheMemoryThatItTakes`.

**Cost.** Rules of very many paths or glob matches reach the limit sooner.
