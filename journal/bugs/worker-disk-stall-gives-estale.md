# A worker's stalled disk ends its pins

Found by a tester of the clients. With `agent.dir` frozen, one new job stopped all renewals, and a running job got `ESTALE`. Renewals read the high-water mark under
the lock that was held while its file was synced. They now read it without. The test is `lease.TestAStalledDiskStopsNoRenewal`.

Script: `e2e/bugs/clients/worker-disk-stall-gives-estale.sh`.
