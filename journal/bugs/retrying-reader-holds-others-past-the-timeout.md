# A reader that retries holds others past the timeout

**Found by** a tester of the readers. With the link cut, a loader read up to a cold block, and tried again after each `EIO`. It failed 13 times, while another process waited 25 s for that block with a timeout of 2 s. That breaks MOUNT7. It came with [failing reads whole](timeout-cuts-a-read-short.md), so d25255d doesn't have it.

**Cause.** `wouldCutShort` (`internal/worker/fusefs/whole.go`) takes the loader's earlier read-ahead for part of its present read, though that waits for attributes and has copied nothing. So the read-ahead never fails, and its pages stay locked.

**Fix.** A request doesn't wait on while its thread waits for attributes.

**Test.** `e2e/bugs/mounts/retrying-reader-holds-others-past-the-timeout.sh`.
