# A worker's stalled disk was blamed on the catalog nodes

Found by a tester of the clients. It has the cause, fix and test of [the full disk](worker-disk-full-is-silent.md).

Script: `e2e/bugs/clients/worker-disk-stall-is-blamed-on-catalogs.sh`.
