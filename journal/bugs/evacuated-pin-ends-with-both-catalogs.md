# An evacuated pin ended when both sites lost their catalogs

Part of K10, **found** while fixing it. `source.dir` and all catalog nodes were lost together. An evacuated pin's files were on the stores, but it ended, and its views got `ESTALE`.

**Cause.** The source lists each pinned snapshot again from its hold, and an evacuated pin has none. Nobody had its names.

**Fix.** While any pin is evacuated, a btrfs source keeps a copy of its catalog beside the holds (`source/backup.go`, `catalog/backup`). It copies only new tables, and a pin's last hold stays until the copy has the
next. A source whose catalog no destination can give back restores that copy, so the stubs keep their meaning, and the pin is rescued as after any wipe. [The other drivers do likewise](pin-ends-with-both-catalogs-off-btrfs.md).

Restoring at the start was rejected: the source would number a snapshot before it had heard of the pins that are newer than the copy. A replica on the stores would serve every driver, but needs a
catalog node's disk and memory on each, and was not built.

**Cost.** About 60 bytes an entry on the source's file system, and a second write of each table, while pins are evacuated. If that would take over a quarter of the free space, or fails, evacuation goes on
without it, and `status` says so: those pins would then still end in such a loss.

**Test.** `source.TestAnEvacuatedPinOutlivesBothCatalogs`, the tests of `catalog/backup`, and `e2e/bugs/recovery/evacuated-pin-ends-with-both-catalogs.sh`.
