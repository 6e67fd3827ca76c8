# A lost store can't be retired after a wipe, and new jobs wait for it

Found by a tester of the fixes to pins and stores, by reading. `e2e/bugs/pins/lost-store-cant-be-retired-after-a-wipe.sh` shows it.

**How it showed.** All catalog nodes and one of two stores were wiped, and that store stayed down. No job started. `status` said to run
`retire --dead` on it, which answered that the site has no such node. d25255d started jobs with no operator.

**The promise.** CAT5, CAT13, and the remedy in `docs/failures.md`.

**The cause.** The voters come from the other store's copy, but the site lists only stores that have enrolled since. `control/retire.go:37`
refuses a name that the site doesn't list, though the catalog nodes would drop that voter. `status` doesn't name `dismiss --witnesses` in this case.

**The fix.** `retire --dead` takes a name that some store remembers though the site doesn't list it, and the catalog nodes drop that voter. `status` also points to `dismiss`.
The script shows it, and `control.TestRetiringDeadStoresEndsTheWaitForThem` tests the dropping.
