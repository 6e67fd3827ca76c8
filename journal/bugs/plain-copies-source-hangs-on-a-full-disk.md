# A source of plain copies that starts on a full disk hangs for good

Found by a tester of the operator's tools. Script: `e2e/bugs/source-holds/plain-copies-source-hangs-on-a-full-disk.sh`.

The source restarts while the disk of `source.dir` has no free block. It neither serves nor exits, and stays so after room is made, so cold reads wait until someone kills it.
d25255d wasn't tried.

**The promise.** CAT18, and "cold reads and releases go on" in `docs/failures.md`.

**The cause.** That of `store-hangs-at-a-start-on-a-full-disk`, in the driver's database (`internal/source/driver/directory/database.go:86`): `pebble.Open` waits for a flush that a halted database never allows.

**The fix.** On a full disk the database is [opened for reading](source-cant-start-on-a-full-disk.md), which flushes nothing.

Test: `catalog.TestACatalogOpensForReadingOnAFullDisk` for that opening, and the script for the driver.
