# A site whose stores are all catalog nodes has no reserves

What remained of [the reserves](pin-ends-with-both-catalogs-and-no-place-for-a-copy.md), **found by** their author. Script: `e2e/bugs/remaining/pin-ends-with-both-catalogs-and-no-reserves.sh`.

A `directory` source has no place for a copy of its catalog, and all nodes have both roles. `source.dir` and each node's `catalog/` are deleted together. The pin's reads get no answer, against PIN1.

**Cause.** Only a store that is no catalog node can be a reserve, so nobody has the pin's tree.

Open.
