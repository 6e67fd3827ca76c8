# A retiring store served nobody

Found by a tester of the stores. Script: `e2e/bugs/stores/retiring-store-serves-nobody.sh`.

With its heir down, no hydrated file could be read, though it was up and had them all.

**Cause.** Readers left retiring stores out of their routes.

**Fix.** They ask them last.

**Shown by** `store.TestARetiringStoreServesWhileItsHeirIsDown`.
