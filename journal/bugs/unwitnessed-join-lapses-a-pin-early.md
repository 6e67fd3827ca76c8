# A join that no witness had was lost in a restore

Found by the tester of suspected bugs. Script: `e2e/bugs/pins/unwitnessed-join-lapses-a-pin-early.sh`.

A job joined an idle pin while the store was down, and the catalog node was restored. The pin lapsed 29 s later, with a lifetime of 90 s.

**The cause.** A join waits for no witness, as promised, so nothing showed that restore.

**The fix.** An agent already reports its last names after each restart of the catalog nodes. It now adds the revision of its last join after a pause, and a state that lacks that renews the pin. If that worker is off and another calls, the state is byte for byte that of a site where nobody joined, and the pin lapses as it must there. Starting every pin's time again at each restart was rejected: at a site that reboots daily none would ever lapse.

**The test.** `TestAWorkerRepeatsAJoinThatARestoreHasLost`.

**The cost.** The first join after a pause syncs one small file on its worker.
