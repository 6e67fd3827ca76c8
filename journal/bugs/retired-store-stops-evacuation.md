# A store that was retired after a blackout stops all evacuation

Found by a tester of the fixes to pins and stores, by reading. `e2e/bugs/pins/retired-store-stops-evacuation.sh` shows it.

**How it showed.** After a blackout, one of two stores was retired with `--dead` before the other had started. That one then refused every
evacuation, since the retired store "has yet to take the second copy". `status` said to start or retire it. d25255d evacuated.

**The promise.** HOLD8, HOLD9, STORE12, CAT18.

**The cause.** `store/unlisted.go:75` takes a store for retired only if it dropped out within an epoch that this store saw. Any other is unlisted
for a pin lifetime, and `otherCopies` (line 132) now counts it. Nobody can retire an unlisted store.

**The fix.** The site lists the names that were retired, and stores forget those whenever they hear of it. `store.TestAStoreIsUnlistedOnlyIfItWasNotRetired` and
`store.TestAStoreThatTheSiteHasForgottenIsWaitedForUntilItIsRetired` show it.
