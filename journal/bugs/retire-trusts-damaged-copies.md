# A retiring store trusted its heir's damaged copies

Found by a tester of the stores. Script: `e2e/bugs/stores/retire-trusts-damaged-copies.sh`.

One of two stores had a bad sector in each segment. The other retired, and 4 or 5 of 60 evacuated files went with it.

**Cause.** The hand-over counted any block that the heir's index listed.

**Fix.** `leaveSite` (`store/retire.go`) counts only frames that a store which is staying has just read, hydrated ones included.

**Cost.** A retirement reads the other copy of every block once.

**Shown by** `store.TestARetiringStoreReplacesItsHeirsDamagedCopies`.
