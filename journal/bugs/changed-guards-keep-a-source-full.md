# A full btrfs stays full once a directory above the subvolume changes

Found by a tester of the drivers. Script: `e2e/bugs/drivers/changed-guards-keep-a-source-full.sh`.

The file system is full, and the directory above the subvolume goes from mode 755 to 750. Every snapshot is then refused, since `.farsnap-ways.json` can't be written.
Deleting files frees nothing, because the head's hold keeps them, and only a new snapshot can release that. `holds break --all` spares it. So the source stays full and replication stays stopped.
An upgrade from d25255d on a full file system does the same with no change at all, if such a directory keeps any user out. The script shows that with `UPGRADE_FROM`.

**The promise.** TREE14, HOLD8 and B12. `docs/drivers.md` says that new snapshots wait, but here nothing ends the wait.

**The cause.** `keptWays` (`internal/source/keptways.go:101`) refuses the snapshot, and the record needs data space, which only that snapshot can free. d25255d has no such record, and recovers.

**The fix.** If the record can't be written, the source makes the empty `.farsnap-ways.stale`, which needs only metadata, as the snapshot does. Holds that the record lacks then admit only root if they are listed again. The next record that is written removes it.

**The test.** `source.TestChangedWaysNeedNoSpaceForData`.

**The cost.** If both catalogs are lost before that, those holds are root's alone.
