# A new place for the catalog's copy costs a lost pin

**Found by** a tester of the fix for [late-stores-cost-a-pin-its-number](late-stores-cost-a-pin-its-number.md). Script: `e2e/bugs/pins/new-catalog-copy-costs-a-lost-pin.sh`.

A `directory` source has no place for a copy of its catalog, and `source.dir` and the catalog node are lost. The operator sets `catalog_copy`, as `status` has advised, and starts them 3 s before the stores.
The pin ends with `ESTALE` as soon as its agent hands it back, against PIN1. No other job is needed.

**Cause**, by reading. `mayBeReservedLocked` and `publish` in `internal/meta/replica`, and the source's `rivalledLocked`, ask whether the source lacks a copy now. What matters is whether it began without one.

**Fix.** The source says that its copy is lacking for as long as a site pins a tree of its file system that the catalog doesn't have (`lacksOwn`).
It can't say so before any store or agent has named that pin, so until then such a site [passes for a new one](empty-store-hides-a-lost-pins-number.md).

**Test.** The script.
