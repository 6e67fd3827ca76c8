# Renaming a ZFS child gave a pinned job EIO

**Found by** a tester of the ZFS driver. A child was renamed again and again while a job read it. After about 30 renames a read failed, and so did later ones, though the snapshot was there and held.

**Cause.** The driver found a renamed snapshot by listing the pool, and a listing passes over whatever is renamed during it. Two listings of the same size counted as proof of a loss.

**Fix.** A snapshot is now known by its `objsetid`, `guid` and `createtxg`. `ZFS_IOC_DSOBJ_TO_DSNAME` gives its present name under the pool's lock, and every request that takes a name
is repeated if the name changed meanwhile. It is gone only if the same pool is imported and, twice in a row, the object is free or another's. A child that is renamed during a scan no longer fails it.

Only the start still needs a listing. The pool's history says what was renamed during it, and those are listed again. My first version listed the whole pool again, which need never end on a pool
with rolling snapshot names. I rejected a channel program: it would be atomic, but holds the pool's lock for the whole listing, which can stall writes.

A read of a pool that is away now returns doubt to the source, which waits and says so. `ESTALE` from a handle is also Linux's word for an unreadable object, so a send stream is asked before `ErrGone`.
The cost is two more requests for each use of a name, and one read of the history, up to 1 GiB, at each start.

**Test.** `TestAListingThatMissesAChildIsNoLoss`, which fails on the old driver. `TestRenamesLoseNoSnapshot` races real renames, and the old driver passed it once, so it isn't enough alone. Also `TestAPoolThatIsAwayIsNoLoss`, and `e2e/bugs/zfs/rename-gives-eio.sh`.
That one replaces `TestAReadWaitsForItsPool`; a tester who didn't write it found it stricter about a loss, and the wait, which has moved to the source, required by `TestReadsInDoubtWaitAndHoldUpNoOthers` with a fake driver.
