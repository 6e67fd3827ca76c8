# A bind mount inside a copy was replicated

Found by a tester of the source's answers. The walk told a mount point by its device. It now asks `statx` too. For K8, `status` names the first few mount points, nested subvolumes and child datasets, which still show as empty.

Test: `directory.TestMountPointsAreEmptyAndNamed`. The note on ZFS's child datasets has no test.

Script: `e2e/bugs/source-answers/bind-mount-is-not-empty.sh`.
