# An upgrade in which the source starts twice releases nothing for a day

**Found by** a fixer, in what [an earlier fix](restore-passes-a-pin-that-is-heard-late.md) left. Script: `e2e/bugs/upgrade/source-restarts-twice-and-releases-nothing.sh`.

During an upgrade from d25255d, the new btrfs source starts twice while the catalog nodes are down. The site then keeps every held snapshot for one pin lifetime, 24 hours by default,
and `status` says that it may have lost pins. None is lost. With one start, holds are released as usual.

**Cause.** The first start takes a snapshot, so the second reports that an earlier run gave a number above the head (`HearGiven`). The stores of d25255d have no copy of the state, and can't vouch for the restart.
The site takes those two signs for a restore.

**Rejected.** Ignoring that number in a state that has no lineage yet. A backup from before the upgrade has none either, so its restore could release the hold of a pin whose worker returns late.

**Fix.** The source knows what the site can't: that it has offered it nothing since the upgrade. Its first start marks each page of d25255d's ledger as `unserved`, and the destination's first answer clears that.
A run that starts with the mark tells that site of no earlier numbers, as the first run did (`internal/source/upgrade.go`). A start drops the mark if the ledger may be an old copy: its catalog lacks a number that was given, or
the list beside the holds has the site's id, or the driver has no such list and the file isn't the original.

A `directory` source that reboots between the two starts took [a further fix](source-reboots-in-the-upgrade-and-releases-nothing.md).

**Test.** `TestAnUpgradedSiteHearsOfNoNumberThatItWasNeverOffered`, and the script.
