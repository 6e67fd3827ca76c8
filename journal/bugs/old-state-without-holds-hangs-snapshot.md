# With an old `source.dir` and no holds, `snapshot --wait` hung

Found by a tester of the fixes to the source and the catalog nodes. Script: `e2e/bugs/sites/old-state-without-holds-hangs-snapshot.sh`.

`source.dir` came from a backup, and the holds were gone. d25255d recovered by itself. Now replication stopped until `takeover`, `snapshot --wait` hung in place of saying so,
and the log advised `holds retire` for a destination that was calling. That broke SRC2, SRC6 and TREE13.

**The cause.** Such a source looked just like [one that had been replaced](old-source-takes-over-unasked.md). And a destination in conflict ended the wait before a scan only while
a request was pending, which the round had cleared by then.

**The fix.** btrfs and ZFS keep the tags of the snapshots that may be heads beside the list of destinations, so the file system says that the head was its own. A replaced source
has no such tag. A request now counts until its round ends, and the wait names the conflict.

Taking "no hold is left" for the sign would have let a replaced source return once its snapshots were deleted. An id in `source.dir` would go with a copy of it to another file system.

The `directory` driver has nowhere to keep tags. It knows a head by its snapshot, so it still asks for a takeover if that is gone too, or was adopted by 0.1.0.
That is by design, and [the manual](../../docs/internals/recovery.md#after-a-loss) says so: nothing is then left to tell this source from the wrong one, which would replace the site's tree unasked.

Tests: `TestASourceWithAnOldDirectoryAndNoHoldsGoesOnUnasked`, `TestAWaitForASnapshotSaysThatTheDestinationIsRefused`. Cost: one synced xattr, or one `zfs set`, for each snapshot.
