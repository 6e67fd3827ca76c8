# With `source.dir` full, the tries to copy the catalog end the source

Found by a tester of the operator's tools. Script: `e2e/bugs/source-holds/catalogs-copy-stops-a-full-source.sh`.

The disk of `source.dir` fills, and an evacuation begins. After one or two minutes the source exits, and it can't start again (`source-cant-start-on-a-full-disk`). Cold reads then wait, and no
hold can go. Where no evacuation began, the manifest kept its size and the source ran on. d25255d keeps no copy.

**The promise.** "Cold reads and releases go on", in `docs/failures.md`.

**The cause.** `backupLoop` (`internal/source/backup.go`) tries every 2 s. Each try flushes the catalog (`internal/catalog/clone.go:21`) before it finds that it can't make its directory, and each flush
adds a record to the manifest. Once that needs a new block, the write fails, and the daemon exits (`internal/catalog/database.go:121`).

**The fix.** A checkpoint first [tries a write](source-cant-start-on-a-full-disk.md), and flushes nothing on a full disk. That costs one small synced write for each copy.

Test: `catalog.TestACatalogOpensForReadingOnAFullDisk`.
