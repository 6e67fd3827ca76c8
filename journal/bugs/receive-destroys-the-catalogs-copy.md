# A forced receive destroys the catalog's copy

**Found by** a tester of the ZFS driver. The source followed an encrypted dataset with an excluded child, fed by `zfs send -Rw | zfs receive -F`. A pin was evacuated, and the next receive destroyed the dataset with the catalog's copy.
`status` said that all was well. When both catalogs were then lost, the pin gave `ESTALE`. The copy comes back only when a pin moves to a later hold.

Once, a receive came just after the source had started, and first renamed that dataset to `recv-…`. The source then refused the new snapshot, since "the child recv-1670-1 was destroyed" after it. That has no script.

**Promise.** PIN1, and `docs/retention.md`: an evacuated pin outlasts the loss of both sites' catalogs.

**Cause.** `makeShelter` in `internal/source/driver/zfs/shelter.go` puts the dataset under the encryption root, here the tree itself, and `-F` destroys children that the sender lacks.
`backupDueLocked`, at `internal/source/backup.go`, went by what was last saved, and never looked again. d25255d keeps no copy.

**Fix.** While there is a copy, `watchBackup` looks for its dataset every 10 seconds, without mounting it, and the source makes it again if it has gone.

**Test.** `TestABackupThatIsDestroyedIsNoLongerCountedOn`, and `e2e/bugs/zfs/receive-destroys-the-catalogs-copy.sh`.

**Cost.** One `zfs get` every 10 seconds while pins are evacuated. From a forced receive until the copy is whole again, there is none. The refusal over `recv-…` took [a fix of its own](destroyed-shelter-stops-a-followed-snapshot.md).
