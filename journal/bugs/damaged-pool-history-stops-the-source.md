# A damaged block of a pool's history stopped the source

A lead, shown by the fixer of the drivers. With every copy of one old block of `zpool history` spoilt, the `zfs` driver didn't open.

**Cause.** It reads the history from its start, to find its end and the events since a snapshot. Any error ended that.

**Fix.** It steps past the damage, and finds the next record by its header. The events in between are a gap, which may hide anything: a snapshot from before one counts as beyond the history's reach.

**Test.** `zfs.TestADamagedHistoryStopsNothing`.

Another lead, a child with a name of 230 characters, stopped nothing. It gives `EIO`, but `status` blamed a quota, and now says to shorten the name: `zfs.TestAChildWhoseNameLeavesNoRoomStopsNoOther`.
