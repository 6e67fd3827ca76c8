# One sparse file stopped replication

Found by a tester of the source's answers. A file in doubt was compared byte by byte, with its petabyte of zeros. The comparison now skips the holes that both have. Where the file system doesn't tell of holes, a file counts as changed after 1 GiB more than it stores.

Test: `directory.TestHolesAreNotCompared`.

Script: `e2e/bugs/source-answers/huge-sparse-file-stops-replication.sh`.
