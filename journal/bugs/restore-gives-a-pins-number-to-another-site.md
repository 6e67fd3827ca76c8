# A restored source gives a pin's number to another site

**Found by** a tester, in what [an earlier fix](restore-of-both-ends-a-held-pin.md) left. `source.dir` and one site's catalog node were restored from backups. A second site, which had been away since those, called first
and got a new snapshot 2. The first site's pin on the earlier snapshot 2 ended, and its view got `ESTALE`. If the second site calls last, the pin reads.

**Promise.** A live pin stays readable (PIN1).

**Cause.** Only `source.dir` and the destinations knew which numbers had been given. An offer waits only for the witnesses of the site that gets it, and a catalog can't have two trees under one number.

**Fix.** On btrfs and ZFS the list beside the holds also has the highest number, and a source that starts goes on above it. The pin's number stays free, and [its tree goes in later](restore-passes-a-pin-that-is-heard-late.md).
The `directory` driver has its numbers in the copy of its catalog. A failure to record a number stops no offer, since a full file system needs new snapshots.

**Cost.** One more small synced write for each snapshot, which on ZFS is a `zfs set`. After a loss, numbers may skip.

**Tests.** `TestARestoredSourceGivesNoNumberTwice`, and `e2e/bugs/pins/restore-gives-a-pins-number-to-another-site.sh`.
