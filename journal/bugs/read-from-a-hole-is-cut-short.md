# A read from a hole is cut short

**Found by** a tester of the readers. A sparse file was lost with a broken hold. Under `--read-timeout`, `dd` read one block, of which the first 160 KiB are a hole. It copied those, and exited with 0. That breaks B4. d25255d has it too.

**Cause.** `prepareRead` (`internal/worker/fusefs/whole.go`) takes it that one block comes whole. But a hole can end inside a block, and its pages need no fetch.

**Fix.** Every read of a file with holes is fetched beforehand.

**Test.** `TestAReadFromAHoleIntoItsBlocksDataFailsWhole` and `e2e/bugs/mounts/read-from-a-hole-is-cut-short.sh`.
