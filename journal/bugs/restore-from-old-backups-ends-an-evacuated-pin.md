# A restore from old backups ends an evacuated pin

**Found by** a tester, in what [an earlier fix](restore-of-both-ends-an-evacuated-pin.md) left. `source.dir` and the catalog node were restored from backups, after which 8,000 files had come and gone.
A later pin, which was evacuated, ended, and its view got `ESTALE`. Without those files it reads.

**Promise.** A live pin stays readable (PIN1). failures.md says that evacuated pins come back from the copy of the catalog.

**Cause.** The source drops a snapshot after 30 days, or once the changes since outweigh the tree, so the copy lacked the restored site's head. The source restored the copy, and then had to borrow that head.
A catalog grew only at its end, so the recovery began by wiping it, with the pin's tree.

**Fix.** [A catalog takes a tree below its newest](restore-passes-a-pin-that-is-heard-late.md). A recovery keeps what was regained for pins, and adds the site's trees around that. So the copy is now restored whenever it is
newer than the catalog, before another evacuation can replace it. Its trees aren't reclaimed until all pins are accounted for.

**Cost.** The site's head crosses whole, even if no pin turns out to need the copy.

**Tests.** `TestAnEvacuatedPinOutlivesBackupsThatTheSourceHasOutgrown`, and `e2e/bugs/pins/restore-from-old-backups-ends-an-evacuated-pin.sh`.
