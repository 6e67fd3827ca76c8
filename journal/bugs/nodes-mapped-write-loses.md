# A node's mapped write loses

- **Found by** the second tester of the [order of changes](../order-of-changes.md). It was never released.
- **How it shows.** One node stores to a mapping, another writes the file, and the first stores again. `DIR` gets the other's.
- **Cause.** A store to a page that is dirty already sets no time, and gives no event.
- **Test.** `e2e/bugs/layers/nodes-mapped-write-loses.sh`.

Open, and no fix was built. A file whose mtime is later than its last reported write has been mapped. Its span could run until its close. But then any two nodes that map one file at once, as LMDB does its lock, would fail their job.
