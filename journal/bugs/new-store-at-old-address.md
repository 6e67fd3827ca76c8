# A new store at an old address hung cold reads

Found by a tester of the stores. Script: `e2e/bugs/stores/new-store-at-old-address.sh`.

It forwarded requests to the old name, and so joined its own flights. A quarter of cold reads never ended.

**Cause and fix.** As for [two names and one copy](two-names-one-copy.md).

**Shown by** `store.TestAStoreAtADeadOnesAddressIsNotTakenForIt`.
