# doctor counted one store of three

Found by a tester of the operator's tools. Script: `e2e/bugs/upgrade/doctor-counts-one-store-of-three.sh`.

Before an upgrade from d25255d, `doctor` said that a site of three stores had one, and advised `accept_one_copy`.

**The cause.** It can't read that release's list of stores, and took no answer for an empty list.

**The fix.** Without the list it doesn't judge the placement.

**The test.** `TestASiteThatCannotBeReadIsNotTakenForOneStore`.

**The cost.** Such a site that does have one store hears so only after the upgrade.
