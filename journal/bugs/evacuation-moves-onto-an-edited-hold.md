# An evacuation moves a pin onto an edited hold

**Found by** a reading of the source's fixes. It has no script.

Root unlocks one of the btrfs driver's holds and deletes a file. The source still called that hold whole, so a pin could move to it, and give up the last hold that had the file.

**Fix.** `Held` reports an edited hold as `Partial`, as the ZFS driver does for one that lacks a child. It reads at most 4,096 inodes for that, so an edit can still hide among much deduplication.

**Tests.** `TestEditsRuleOutDiffs`, and `TestDeduplicationAndBalanceAreNoEdits` for the reverse.
