# Touching a copy's top lost all of it

Found by a tester of the source's holds. `touch -a` on a held copy's top gave `EIO` for all its files. The cause and the fix are in [unmounted-snapshot-is-released](unmounted-snapshot-is-released.md).
A copy's top may now change, since each file has its own ctime and checksums. A walk shows whether it has become a new snapshot.

Test: `directory.TestACopyOutlivesChangesToItsTop`.

Script: `e2e/bugs/source-holds/top-change-drops-whole-copy.sh`.
