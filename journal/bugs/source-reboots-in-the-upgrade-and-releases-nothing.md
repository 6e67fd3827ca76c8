# A `directory` source that reboots in the upgrade releases nothing for a day

What remained of [source-restarts-twice-and-releases-nothing](source-restarts-twice-and-releases-nothing.md), **found by** its fixer. Script: `e2e/bugs/upgrade/source-reboots-in-the-upgrade-and-releases-nothing.sh`.

The new source starts, takes a snapshot and reboots, all before the catalog nodes of d25255d are upgraded. The site then kept every held snapshot for a pin lifetime, against HOLD1.

**Cause.** After a new mount, the ledger can't be told from an old image of it, so its word that the site is `unserved` is dropped (`source/upgrade.go`).

**Fix.** The source also lists those sites beside the copy of its catalog, and takes each off before it first answers it. A site that is on both lists is unserved.

**Rejected.** Keeping the whole list of destinations there, as btrfs and ZFS do. A source that is set up afresh over the same snapshots would then hold them all for the earlier set-up's sites.

**Cost.** One synced write at each start during the upgrade, and one before each site's first answer. If that disk hangs, each waits 20 s and goes on.

**Test.** `TestAShelterTellsARebootInTheUpgradeFromAnOldImage`.
