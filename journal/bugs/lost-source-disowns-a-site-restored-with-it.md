# A lost source disowns a site that was restored with it

**Found by** a tester of restores, with random restores and wipes. `source.dir` was wiped, and the catalog node was restored at the same time. No pin had kept the backup's head held. The source said that this head
"is not from this source's file system". No job started, and a running job's cold reads waited, until `takeover`. Replication also stops if both are restored, and the source's backup is the earlier.

**Promise.** The site needs no operator (SRC2, CAT18), and a live pin stays readable (PIN1). For "lost or restored at once", failures.md asks only that they be started. retention.md says that on btrfs the source knows its own heads.

**Cause.** `locate` (`source/plan.go:85` to `90`) knows a head by the catalog, the ledger, a hold or the tags beside the holds. Those tags are only of the latest heads (`ownLocked`, in `source/own.go`).
[The earlier fix](wiped-source-disowns-a-restored-site.md) needs an acknowledgement in the ledger, which is gone or older. The list beside the holds has the site's id, and the stores know a head that is held, but neither counts.

At d25255d no job starts either, though the running job reads.

**Script.** `e2e/bugs/pins/lost-source-disowns-a-site-restored-with-it.sh`, and with `OLDER=1` for the two backups.

**Fix.** The source borrows such a site's trees if it has the site's id, and the site's witnesses have seen a number that is above both its head and the ledger, and that
[this file system has given](restore-gives-a-pins-number-to-another-site.md) (`lostWith`). A source that was only replaced still has its ledger, and so is refused. If the witnesses are lost too, it still takes a `takeover`.

**Test.** `TestASiteThatWasRestoredWhenTheSourceLostItsStateLendsItsHead`.
