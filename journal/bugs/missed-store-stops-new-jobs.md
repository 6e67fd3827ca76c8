# A store that is missed in the upgrade stops all new jobs

**Found by** a tester of the operator's tools. Script: `e2e/bugs/upgrade/missed-store-stops-new-jobs.sh`.

In the upgrade from d25255d, one store of three isn't restarted. No new job starts until it is. `status` lists it as `serving`, but says that too few stores answer, and to start it or retire it with `--dead`.
It doesn't mention the release. Meanwhile `snapshot --wait` succeeds, even with only one store of three upgraded. d25255d has no such wait.

**Promise.** `status` names what is wrong, with its remedy. The changelog asks that every store be up, and says that snapshots and pin names wait until *most* are upgraded.

**Cause.** An upgraded state has no lineage, so `keeper.vouch` in `internal/meta/control/keeper.go` takes it for a wiped one and needs every store's answer. A store of d25255d never counts as heard,
and the problem's text doesn't tell it from one that is down.

**Fix.** A wait for stores now names those that lack the protocol, and says to upgrade them. The changelog says that new jobs wait for all of them.
The wait itself stays: a state without a lineage may have been wiped, and any one store may be the only one that shows it.

**Test.** `TestAWaitForAStoreOfAnotherReleaseSaysToUpgradeIt`.
