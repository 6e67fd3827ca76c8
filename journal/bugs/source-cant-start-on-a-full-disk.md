# The source can't start while the disk of `source.dir` is full

Found by a tester of the operator's tools. Script: `e2e/bugs/source-holds/source-cant-start-on-a-full-disk.sh`.

The disk has no free block, and the source is restarted. It exits at each start, so cold reads wait, no hold is released, and `holds break` and `free_floor` can't act.
If `source.dir` shares its file system with the holds, those are the tools that would make room. d25255d fails likewise.

**The promise.** `docs/failures.md` says that such a disk costs new snapshots, while "cold reads and releases go on". HOLD5 and HOLD12.

**The cause.** `Run` (`internal/source/source.go:126`) opens the catalog for writing, and Pebble then writes a new manifest and options. The source keeps no room for that, and
doesn't fall back to reading. A running source gets there by itself, since it exits after a failed write of the manifest (`internal/catalog/database.go:121`).

**The fix.** The source first tries a write of the size that an opening needs. If the disk is full, it opens the catalog and the `directory` driver's database for reading (`pebbledb.OpenOrRead`).
Each round tries to open them for writes, and fails with the disk's error until then. A reserve file was rejected: on a shared file system, another writer takes the room as soon as it is freed.

**Cost.** One small synced write at each start. If the disk fills between that and the opening, the start can still fail.

Test: `catalog.TestACatalogOpensForReadingOnAFullDisk`.
