# A join under way undid a retirement

Found by a tester of the catalog nodes. Script: `e2e/bugs/catalog/retired-node-takes-its-seat-again.sh`.

A node was retired in the second after its start, and three seconds later it voted again.

**The cause.** Only `Admit` refused a retired name. `Promote` seated whoever had been admitted.

**The fix.** `Promote` makes the same test in its transaction. An empty disk excuses only a node that was already retired when it was admitted.

**The test.** `TestANodeThatIsRetiredWhileItJoinsStaysOut`.
