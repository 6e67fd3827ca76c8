# A short unmount at the source gave jobs EIO

Found by a tester of the source's holds. The `directory` driver answered "gone" for a path that was merely unmounted. It now answers with doubt, and the read waits.
The cause and the fix are in [unmounted-snapshot-is-released](unmounted-snapshot-is-released.md).

Test: `directory.TestAnUnmountedFileSystemIsNoLoss`.

Script: `e2e/bugs/source-holds/unmounted-source-gives-eio.sh`.
