# A node with only a store's certificate had the newest log

**Found by** the fixer of a dropped catalog role. All catalog nodes stopped, and the one with the newest log came back as a store with a new certificate, without `retire`. No job started until it had the role back.

**Promise.** All is well two minutes after faults heal.

**Cause.** A founding needed the newest log, and `askStore` (`quorum/resigned.go`) doesn't trust a store's certificate to supply it.

**Fix.** That log counts as a lost disk. The others found on the best of their own, and mark the roster as shorthanded. As after a restore, no job starts until most stores have been heard,
which have every confirmed head, name and `unpin`, and agents hand back the pins without a name.

**Rejected.** Copying that log would let a stolen store's key write the head and the pins.

**Tests.** `TestOnlyANewerWithheldLogIsALoss`, and `TestALogBehindAStoresCertificateCountsAsLost`, which replaces a test that required the wait. In `e2e/bugs/catalog`,
`store-only-node-has-the-newest-log.sh`, and `store-only-node-has-the-newest-pins.sh`, in which three heads, two pins and an `unpin` are only in that log.

**Cost.** After such a founding, nothing is released for one pin lifetime.
