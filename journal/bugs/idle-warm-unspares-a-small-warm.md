# A warm that fetches nothing ends the sparing of a small one

**Found by** the tester of the stores' fixes, as a regression of [a fix](ended-jobs-fail-a-large-warm.md). A large `warm` was repeated, and a later pass evicted a small one's files.

**Cause.** It had the stores make way by its size alone, though all of it was hydrated.

**Fix.** It does so only once it has fetched a sixteenth of the room.

**Tests.** `TestOnlyALargeWarmThatFitsAndFetchesNeedsWay`, and the script.

**Cost.** A large `warm` that lacks less than that may evict some of its own files.
