# A cloned worker ends another's pins

Found by a tester of the operator's tools. An agent on a copy of a busy worker's directory took that worker's unnamed pins for its own orphans, and ended them. Each
record of such a pin now has the machine's name and ids, and the file's own inode and time of birth. The agent ends only those that match, and the rest are left to
their worker, or lapse. So a worker that is renamed, or whose directory is moved, leaves its orphans for a pin lifetime. The test is
`lease.TestACopyOfAWorkersDirectoryEndsNoneOfItsPins`.

Script: `e2e/bugs/operator/cloned-worker-ends-live-pins.sh`.
