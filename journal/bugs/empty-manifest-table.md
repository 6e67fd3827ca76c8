# An empty table kept the source from starting

Found by a tester of the source's answers. Any error of Pebble's failed the driver's opening. The fix and the test are those of [damaged-manifest-gives-eio](damaged-manifest-gives-eio.md).

Script: `e2e/bugs/source-answers/empty-manifest-table.sh`.
