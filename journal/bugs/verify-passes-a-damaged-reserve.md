# `verify` passes a damaged reserve

**Replaced:** [the reserves are deleted](../no-reserves.md), with their scripts and tests.

**Found by** a fixer, by reading. It audited a store's blocks, but not the trees that it keeps. Damage there could stay unseen until they were the last copy.

**Fix.** A reserve answers the same audit as a catalog node, has a line of its own, and fetches a damaged catalog again.

**Test.** `node.TestVerifyMendsADamagedReserve`.
