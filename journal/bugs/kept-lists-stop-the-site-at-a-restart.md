# Three long lists stopped the catalog nodes for good

Found by the tester of pins. Script: `e2e/bugs/keep/kept-lists-stop-the-site-at-a-restart.sh`.

Three users each kept a list of 50,000 files. After a clean restart the catalog nodes never served again.

**The cause.** A founding copied the saved state 500 keys at a time, whatever their size, into transactions of at most 4 MiB. Lending the state cut its messages likewise.

**The fix.** Both cut by bytes too (`saved.parts`). The old disk counts until a founding is whole, so a site that is stuck starts with all of its pins and rules.

**The test.** `TestLargeValuesOutlastARestartOfAllNodes`.

**The cost.** None.
