# The trees that a store keeps can take all its capacity

**Replaced:** [the reserves are deleted](../no-reserves.md), with their scripts and tests.

**Found by** a tester of the source. Script: `e2e/bugs/stores/reserve-takes-the-whole-store.sh`.

A `directory` source has no place for a copy of its catalog, so both stores are reserves. The tree has 25,000 files with 3 KB of xattrs each, and a store has 61 MiB. Each reserve takes 75 MiB.
The stores then have no room for any block, and no cold read ends. `status` says that their file system is full, which it isn't. d25255d has no reserves, and reads the file.

**Promise.** The trees take at most a quarter of `node.store.capacity` (failures.md), and contents are pulled when a job opens them (B9).

**Cause.** `checkRoom` in `internal/meta/replica/reserve.go` runs only before a transfer, and guesses 60 bytes an entry. Nothing limits the transfer, and nothing gives the room back. All of it is charged to the store.

**Fix.** The receiver asks the reserve before each segment whether its files still fit (`fits`). If not, the transfer ends, its files are deleted, and `status` says that the trees are too large. It is tried again after 5 minutes.

**Cost.** Measuring takes up to a fifth of a reserve's transfer time.

**Tests.** `transfer.TestATransferThatDoesNotFitLeavesNothing` and `replica.TestAReserveTakesAtMostAQuarterOfItsStoreAndIsChargedForIt`.
