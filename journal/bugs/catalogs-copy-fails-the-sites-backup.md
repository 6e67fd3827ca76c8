# The catalog's copy made the site's backups fail

**Found by** a tester of the ZFS driver. The tree was one encrypted dataset, backed up with `zfs snapshot` and `zfs send -Rw`. Once a pin was evacuated, the send failed. d25255d keeps no copy, and passes.

**Cause.** `makeShelter` in `internal/source/driver/zfs/shelter.go` made the copy's dataset under the encryption root, here the tree itself. `zfs send -R` fails if a child lacks the snapshot.

**Fix.** The dataset is never made as the tree's first child, and `status` says how to allow it.

**Test.** `e2e/bugs/zfs/catalogs-copy-fails-the-sites-backup.sh`.
