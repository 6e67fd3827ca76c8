# One store under two names counted as two copies

Found by a tester of the stores. Script: `e2e/bugs/stores/two-names-one-copy.sh`.

A new store had a dead one's address. Evacuation put both "copies" on it, and 10 to 24 of 100 files went with that disk.

**Cause.** Calls went by address, and didn't say which store they meant.

**Fix.** Calls whose answers count as a copy, or the lack of one, name the store, and any other refuses them. Its peers then take the old name for down, and so does `status`.
The name is enough, since a lock keeps two processes off one directory. Two running stores under one name took it from each other without end; the second now waits, and the first reports it.

**Shown by** `store.TestAStoreAtADeadOnesAddressIsNotTakenForIt`, `store.TestASecondStoreUnderOneNameWaitsAndIsReported`.
