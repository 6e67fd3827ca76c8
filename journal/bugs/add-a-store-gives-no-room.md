# Adding a store gave no room

Found by a tester of the stores. Script: `e2e/bugs/stores/add-a-store-gives-no-room.sh`.

`status` advised a third store. It took third copies, and the hold stayed.

**Cause and fix.** As for [third copies](third-copies-eat-the-share.md). A change of the site also ends the rest between tries.

**Shown by** `store.TestThirdCopiesLoseTheirLabels`.
