# A second restart clears the doubt of a wipe

Found by a tester of restores. A wiped state lists no store, and its first restart made it pass for a site that has none. It then gave a live pin's name to a newer
tree. A state that has never written a copy now stays in doubt until stores have answered, however often it restarts. The scheme is in
[head-without-witnesses.md](../head-without-witnesses.md). The tests are `control.TestWhatWasConfirmedOutlivesTheCatalogNodesDisks` and
`control.TestWipedNodesWaitForAsManyStoresAsTheSourceRemembers`.

Script: `e2e/bugs/recovery/new-catalog-disk-and-store-down.sh`.
