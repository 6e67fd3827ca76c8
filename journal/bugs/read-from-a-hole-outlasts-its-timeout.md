# A read from a hole outlasts its timeout

**Found by** a tester of the readers. With the link cut and a timeout of 2 s, a job's first read of a sparse file still waited after 20 s. That breaks MOUNT7. Before [reads failed whole](timeout-cuts-a-read-short.md), it returned the hole and no error.

**Cause.** The agent [doesn't fetch such a read beforehand](read-from-a-hole-is-cut-short.md). The kernel copies the hole, and `wouldCutShort` then has the rest wait on.

**Fix.** It now does.

**Test.** `TestAReadFromAHoleIntoItsBlocksDataFailsWhole` and `e2e/bugs/mounts/read-from-a-hole-outlasts-its-timeout.sh`.
