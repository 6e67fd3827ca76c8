# A store with an old list of stores called evacuated blocks gone

Found by a developer, by reading the search for [ways to a false report of loss](status-calls-a-read-pin-lost.md). Script: `e2e/bugs/stores/old-list-of-stores-gives-eio.sh`.

**How it showed.** A store and a catalog node were down while two stores were added and a pin was evacuated. They came back while the other catalog nodes were down.
12 of 200 evacuated files then gave `EIO`, though the stores that had them were up. They read right once the catalog nodes were back.

**Cause.** A block was gone once the source had refused it and every store on the searcher's own list lacked it. Nothing showed that list to be current.
A catalog node without a majority serves its last copy, and a store that is cut off from the catalog nodes keeps its own.

**Fix.** After its searches, the store reads the site through a majority (`Control.ReadSite`), and calls a block gone only if both searches went by that revision. Otherwise it searches again, and `status` says why the read waits.

**Rejected.** The `unconfirmed` mark on a catalog node's copy. It comes after 5 s, and a store that was paused or cut off hasn't had it.

**Cost.** The protocol has one more call. While most catalog nodes are down, a read of a block that really is gone waits, where it used to fail.

**Test.** `store.TestAStoreWithAnOldListOfStoresTakesNothingForGone`.
