# Shared files lose their second copy

**Found by** the tester of the stores. After a large pass, files that several jobs read were on their owners alone.

**Cause.** Readers ask the owner, so only that knew of a second job.

**Fix.** The owner tells the other holder, and gives it the block again if it has evicted it and has room. [Second copies](second-copies-evict-a-small-jobs-files.md) had a related fault.

**Tests.** `TestBothCopiesKnowTheirReaders`, and the script.

**Cost.** A batched call when blocks become shared. Both copies now count against the half of the stores that shared blocks may take. A holder that is down at that moment isn't told.
