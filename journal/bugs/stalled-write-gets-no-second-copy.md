# A stalled write gets no second copy

**Found by** the tester of the core. Script: `e2e/bugs/stores/stalled-write-gets-no-second-copy.sh`. A store's disk stalled for 10 s during a `warm`. `status` then had no problem, but without that store some hydrated files were gone.

**Cause.** A batch that stalls is answered with an error after 6 s, so no copy is queued. It still lands when the disk goes on, and later reads find it there.

**Fix.** A batch that lands late starts a repair pass, as blocks that can be read again do.

**Test.** `TestABatchThatLandsAfterItsStallIsCopied`.

**Cost.** One comparison of digests with the other stores after each stall.
