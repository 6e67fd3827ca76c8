# A node with only a store's certificate has the newest log

**Found by** the fixer of a dropped catalog role. All catalog nodes stop, and the one with the newest log comes back as a store with a new certificate, without `retire`. No job starts until it has the role back. `status` says so.

**Promise.** All is well two minutes after faults heal.

**Cause.** A founding needs the newest log, and `askStore` (`quorum/resigned.go`) doesn't trust a store's certificate to supply it.

**Rejected.** Copying that log would let a stolen store's key write the head and the pins. Going on without it could lose what was confirmed.

**Test.** `e2e/bugs/remaining/store-only-node-has-the-newest-log.sh`.

Open.
