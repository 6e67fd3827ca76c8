# A thread that serves a mount kept its read-ahead from being shed

**Found by** `TestHydratedBytesDoNotWaitForTheNextBlock`, which hung once in a run of its package.

**Cause,** by reading. Read-ahead is shed only if its thread is outside FUSE, which was any sleep without `fuse` in its name. The test's thread can go on to serve the test's mount, and then sleeps in `fuse_dev_do_read`.
A thread of `squashfuse` does the same, so its stalled read-ahead could hold up hydrated pages in an outage.

**Fix.** A sleep on the FUSE device is no wait for an answer.

**Test.** `TestAThreadThatWaitsForRequestsOfItsOwnMountWaitsForNoAnswer`.
