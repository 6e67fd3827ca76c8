# A cached name releases another job's copy

**Found by** the tester of the source's fixes. Script: `e2e/bugs/source/cached-name-releases-another-jobs-copy.sh`.

If copies rotate at a file server whose client caches names, a job's end can run `release` on another job's copy. The site prunes that, the job gets `EIO`, and the first hold leaks.

**Promise.** `release` gets the snapshot's present name (`docs/drivers.md`).

**Cause.** `identify`, which `openTop` in `internal/source/driver/directory` calls, accepts cached attributes. So `runRelease` sees no rotation before or after its command.

**Fix.** Each look at a hold has the client ask its server about the folder and the snapshot. That costs a few round trips for each hold every two seconds.

**Test.** `TestACachedNameHidesNoRotation`.
