# A snapshot's name was used again, and its job read the new one

Found by a tester of the source's answers. The first snapshot fell within a write, so the file's size and ctime were the same in both. The cause and the fix are in [unmounted-snapshot-is-released](unmounted-snapshot-is-released.md).

Tests: `directory.TestAReusedNameIsAnotherSnapshot`, `TestAReusedMountPointIsAnotherSnapshot`.

Script: `e2e/bugs/source-answers/reused-snapshot-name-gives-wrong-bytes.sh`.
