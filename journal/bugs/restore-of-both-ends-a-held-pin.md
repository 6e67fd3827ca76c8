# A restore of both sites ends a pin whose snapshot is still held

**Found by** a tester of the pins. `source.dir` and the catalog node were restored from backups, and the source was started 15 s before the node. A pin that was newer than the backups ended, and its view got `ESTALE`.
The same happens if both start together and the stores and workers come 10 s later. With both wiped instead, the pin reads.

**Promise.** A live pin stays readable (PIN1). failures.md says that when both are "lost or restored at once", the pinned snapshots are scanned again.

**Cause.** The restored source takes a snapshot before it has heard of the pins, and gives it the next number. `unlistedLocked` (`source/relist.go`) lists only holds above the catalog's newest.
`reusedLocked` (`source/relist.go`) undoes such numbers only in a catalog that began empty. So each snapshot that the source takes alone costs the pins of one number.

d25255d does no better: it lists nothing again.

**Fix.** The source offers nothing while it has unknown holds and the site's witnesses have yet to speak. If it has given a pin's number again and not offered it, it rolls back to before that
and lists the hold. Until then its answers stop short of that number, so that the site doesn't take the tree for lost.
Later fixes cover [a site that already has a later tree](restore-passes-a-pin-that-is-heard-late.md), and [one that is offered the pin's number](restore-gives-a-pins-number-to-another-site.md).

**Tests.** `TestARestoredSourceGivesAPinItsNumberBack`, and `e2e/bugs/pins/restore-of-both-ends-a-held-pin.sh`.
