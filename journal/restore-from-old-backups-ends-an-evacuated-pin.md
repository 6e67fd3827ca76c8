# A restore from old backups ends an evacuated pin

**Found by** a tester, in what [an earlier fix](restore-of-both-ends-an-evacuated-pin.md) left. `source.dir` and the catalog node were restored from backups, after which 8,000 files had come and gone.
A later pin, which was evacuated, ended, and its view got `ESTALE`. Without those files it reads.

**Promise.** A live pin stays readable (PIN1). failures.md says that evacuated pins come back from the copy of the catalog.

**Cause.** `reclaim` (`internal/source/history.go`) drops a snapshot after 30 days, or once the changes since outweigh the tree, so the copy lacks the restored site's head. The source restores the copy, and then takes that site
to be ahead. `rewind` (`recover.go`) finds nothing in common, and wipes the catalog with the pin's tree.

**Script.** `e2e/bugs/pins/restore-from-old-backups-ends-an-evacuated-pin.sh`. d25255d has no such copy.

Open.
