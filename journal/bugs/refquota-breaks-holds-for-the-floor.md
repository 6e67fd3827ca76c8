# A `refquota` on the top dataset makes `free_floor` break holds

Found by the tester of the core. Script: `e2e/bugs/zfs/refquota-breaks-holds-for-the-floor.sh`.

The data is in children, and the top dataset has a small `refquota`. With several times the floor free, the source breaks a pinned hold as soon as it costs anything, and the job gets `EIO`. A top that is merely near its `refquota` would do the same. The default budget and the warnings use the same figure.

**Promise.** `free_floor` breaks holds only while less is free (`docs/retention.md`). `docs/zfs.md` says that the top's quota counts, but snapshots don't count against a `refquota`, so no break gains any of that room.

**Cause.** `Space` in `internal/source/driver/zfs/space.go` takes the top's `available`, which ZFS caps at what is left of the `refquota`.

**Fix.** Where a `refquota` decides the top's figure, the room is the most that a dataset near it has, within the quotas of the top and those above. If all of them have one too, there is no figure.

**Test.** `TestARefquotaIsNoShortageOfRoom`.
