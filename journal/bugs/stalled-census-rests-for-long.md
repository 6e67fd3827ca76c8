# One stall put off the census of waiting readers for long

**Found by** a developer, reading the code. It wasn't shown on the real system.

**Cause.** After a census (`internal/worker/fusefs/census.go`), the agent made none for four times as long as it had taken. So a pause of the agent in the middle of one was followed by four times that without any,
in which each reader of a page would wait out a whole read timeout in its turn.

**Fix.** The rest is 10 s at most.

**Cost.** Where a census takes over 2.5 s, it may use more than a fifth of a core while reads time out.

**Test.** `TestAStalledCensusDoesNotPutOffTheNextForLong`.
