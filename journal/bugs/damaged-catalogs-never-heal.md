# Empty nodes asked only a damaged one

Found by a tester of the operator's tools. Script: `e2e/bugs/operator/damaged-catalogs-never-heal.sh`.

Each of three catalog nodes had a bad spot. After `verify`, two dropped their trees and asked the third for ever, with the source up.

**The cause.** A damaged node went on listing its snapshots. So the others dropped theirs on its word, and preferred it to the source.

**The fix.** A node says that it is damaged. Its snapshots then count for no majority, retirement or drop, and it is the supplier of last resort. `verify` calls a node
without a tree `unchecked`, where it said `sound`.

**The tests.** `TestCatalogsThatAreAllDamagedHealFromTheSource` in `internal/node`, and `TestASupplierThatFailsOrIsDamagedGivesWay`.
