# A fill listed every block of its region

Found by a tester of the clients. A job read 400 small files beside 60,000 of 64 MiB, and the agent took 2 GiB. `prefetch.Order` made the ids of all blocks before the
budget was looked at.

It is now an iterator, of which the batcher takes 4,096 at a time. `TestAFillListsOnlyTheBlocksThatAreTaken` shows it. The script's agent peaks at 80 MiB.

Script: `e2e/bugs/clients/region-fill-takes-gigabytes.sh`.
