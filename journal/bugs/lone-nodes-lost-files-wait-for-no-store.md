# Lost files wait for stores that don't exist

The script now holds. [Claims](../claims.md) has the rule that replaced this entry's conclusion, and what is left.

**Found by** a tester of the operator's tools. Script: `e2e/bugs/operator/lone-nodes-lost-files-wait-for-no-store.sh`.

A site's only node loses its disk, or all three do. Reads of an evacuated pin's lost files wait, where the manual promises `EIO`. `status` says to start or retire the stores that are down, but all are up,
and `dismiss --witnesses` changes nothing. That breaks OPS1 and CAT18. By the code, the wait ends after one pin lifetime.

**Cause.** A store without a list of the others calls no block gone until the state is `Complete` (`rememberStores`, in `internal/store/unlisted.go`), which it isn't while a restore is noted. The operator has no way to vouch for the list.

**Fixed in part.** `status` now advises starting any store that has its disk, or else ending the pin (`store.TestAStoreThatKnowsOfNoOthersAdvisesNoRetirement`).
In a lab with a lifetime of 70 s, a read gave `ESTALE` within 5 s of `unpin`, and another pin's gave `EIO` after 80 s.

**Open: the wait.** With every list lost, the site can't tell this from a wipe that spared a store which is still down. There a read must wait.
Having `dismiss --witnesses` end it was rejected, untried: operators use that to start jobs while stores are down, and files that exist would give `EIO`.
