# A site whose stores are all catalog nodes has no reserves

What remained of [the reserves](pin-ends-with-both-catalogs-and-no-place-for-a-copy.md), **found by** their author. Script: `e2e/bugs/recovery/pin-ends-with-both-catalogs-and-no-reserves.sh`.

A `directory` source has no place for a copy of its catalog, and all nodes have both roles. `source.dir` and each node's `catalog/` are deleted together. The pin's reads get no answer, against PIN1.

**Cause.** Only a store that is no catalog node can be a reserve, so nobody has the pin's tree.

**Fix.** Where there is no other store, two of those nodes are reserves (`eligible`, in `meta/control/reserves.go`). They hand over once a plain store joins. A reserve's services have names of their own, since a catalog node has the same ones on that port (`rpc/wire/reserve.go`).

**What failed.** gRPC gives a unary interceptor the generated name of a method, and not the one that was called. Plain stores so refused the renamed calls, which the script's control showed.

**Cost.** While the source has no copy, two such nodes store and apply each tree twice, and a snapshot waits for one of them.

**Limits.** That copy outlasts a catalog that is deleted or damaged, but shares its disk. If all of the site's disks are lost along with `source.dir`, [nobody has the tree](restore-is-missed-without-a-place-for-a-copy.md).

**Tests.** The script, `replica.TestAReserveIsNotTakenForTheCatalogNodeBesideIt` and `control.TestACatalogNodeIsAReserveOnlyWhereThereIsNoOtherStore`.
