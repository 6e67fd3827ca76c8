# A restore of both sites ends an evacuated pin

**Found by** a tester of the pins. `source.dir` and the catalog node were restored from backups that were older than an evacuated pin. The pin ended, and its view got `ESTALE`. With both wiped instead, it reads.

**Promise.** A live pin stays readable (PIN1). failures.md says that when both are "lost or restored at once", evacuated pins on btrfs come back from the copy of the catalog.

**Cause.** `restoreBackup` (`source/backup.go:125`) fills only an empty catalog. A restored one is older than the copy and lacks the pin's tree, but isn't empty.

d25255d does no better: it has no such copy.

**Test.** `e2e/bugs/pins/restore-of-both-ends-an-evacuated-pin.sh`.

Open.
