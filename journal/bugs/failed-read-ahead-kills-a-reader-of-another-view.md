# Failed read-ahead killed a reader of another view

**Found by** a tester of the read path's fixes. It came with the fix of [metacopy-overlay-cuts-a-read-short](metacopy-overlay-cuts-a-read-short.md). One page of advice failed in one view,
while its thread waited for a shard of the same size in another. It got `SIGBUS`.

**Cause.** Any other file system passed for an overlay that may renumber files.

**Fix.** The thread's table of mounts says which are.

**Tests.** The script, and `TestAReaderOfAnotherViewWaitsForAnotherFileThoughTheSizesMatch`.
