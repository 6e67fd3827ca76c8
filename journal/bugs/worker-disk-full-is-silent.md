# A worker's full or stalled disk didn't show

Found by a tester of the clients. With `agent.dir` full, every new job failed while `status` said that all was well. With it frozen, a job waited and was told to blame
the catalog nodes. Nothing remembered or timed a write.

Each status and each new view now starts a probe of that directory, one at a time (`agent/disk.go`). `status` reports a failure, or a wait of 10 s, and a waiting job is
told after 3 s. The agent also made mounts and saved records under the lock that `status` needs; those writes have locks of their own now.
`TestAFullOrStalledDiskShowsInTheStatus` shows both.

The cost is one more small synced write at a job's start, which the job doesn't wait for.

Script: `e2e/bugs/clients/worker-disk-full-is-silent.sh`.
