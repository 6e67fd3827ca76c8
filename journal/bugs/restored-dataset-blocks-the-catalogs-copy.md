# A restored ZFS dataset blocks the catalog's copy

**Found by** a tester of the operator's tools. Script: `e2e/bugs/zfs/restored-dataset-blocks-the-catalogs-copy.sh`.

A site backs its tree up with `zfs send -Rw` while a named pin lives, so the backup has `.farsnap-OWNER`. After a restore, the source never again keeps the names of pins or a copy of its catalog.
Once a pin is evacuated, `status` shows "dataset already exists", and says to make room in a pool that is nearly empty. d25255d has no such dataset.

**Promise.** The source keeps that copy while pins are evacuated (zfs.md), and `status` gives each problem's remedy (OPS1).

**Cause.** `findShelter` in `internal/source/driver/zfs/shelter.go` takes only a dataset whose `farsnap:made-by` is local, and a restored one's is received. `makeShelter` then tries to make one of the same name.

**Fix.** If the dataset of that very name has this source's id as a received value, `makeShelter` sets its properties, which makes them local. A received copy anywhere else is still left alone.

**Test.** `zfs.TestTheShelterOutlastsTheSourcesDirectory`.
