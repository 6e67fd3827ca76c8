# `verify` calls a bad sector repaired

**Found by** the tester of the stores' fixes. A segment gave I/O errors on the device, and was in the page cache. `verify` said "damaged and replaced", but wrote nothing.

**Promise.** `verify` repairs damaged blocks, or exits 3.

**Cause.** `Check` reads the device, but `obtain` and the count of repairs use `Store.reads`, which reads the page cache. An unreadable frame stays listed, so it passes. `retryReads` reads the cache too.

**Test.** `e2e/bugs/operator/verify-calls-a-bad-sector-repaired.sh`.

Open.
