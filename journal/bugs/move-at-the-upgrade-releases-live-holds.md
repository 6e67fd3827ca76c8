# A move at the upgrade releases live holds

**Found by** the tester of suspected bugs. Script: `e2e/bugs/source/move-at-the-upgrade-releases-live-holds.sh`.

The first start after an upgrade from d25255d was on another btrfs. Once that was undone, the source deleted a running job's hold.

**Cause.** Without `homes.json`, the last run was assumed to have had the same file system. See [start-on-another-btrfs-releases-live-holds](start-on-another-btrfs-releases-live-holds.md).

**Fix.** That is assumed only if one of the needed holds is here. Otherwise all are in doubt. The same goes for a damaged record.

**Test.** `TestWithoutARecordOfTheirHomeHoldsAreGoneOnlyBesideOthers`.

**Cost.** If all holds were deleted before such a start, their cold reads wait until `holds break`.
