# A restore of both sites ends an evacuated pin

**Found by** a tester of the pins. `source.dir` and the catalog node were restored from backups that were older than an evacuated pin. The pin ended, and its view got `ESTALE`. With both wiped instead, it reads.

**Promise.** A live pin stays readable (PIN1). failures.md says that when both are "lost or restored at once", evacuated pins on btrfs come back from the copy of the catalog.

**Cause.** `restoreBackup` (`source/backup.go`) fills only an empty catalog. A restored one is older than the copy and lacks the pin's tree, but isn't empty.

d25255d does no better: it has no such copy.

**Fix.** The copy also replaces a catalog that is an earlier state of it, or that lacks a pinned tree which the copy has. A copy that no longer has the restored site's head took [a later fix](restore-from-old-backups-ends-an-evacuated-pin.md).

**What failed.** At first the source made an offer before the site had its pins back. A lone catalog node that had taken it couldn't go back for the pin's tree, and the job hung. It now waits for the witnesses.

**Cost.** A source whose ledger may be a copy, as after a reboot, reads the copy's index in each round.

**Tests.** `TestAnEvacuatedPinOutlivesARestoreOfBothCatalogs`, and `e2e/bugs/pins/restore-of-both-ends-an-evacuated-pin.sh`.
