# Deleting the reserves

**The problem.** While a source had no copy of its catalog, two stores kept the pinned trees for it. That took about 700 lines for appointing, replacing, sizing and auditing them, and for lending their trees back.
More than ten files in `bugs/` are about faults of that mechanism. The source now always has a second place for the copy, so the reserves are deleted.

**What an upgraded store does with `node.dir/reserve`.**

| Option | Verdict |
|---|---|
| Delete it at the start | The source may not have written its copy yet, so this may be the only one beside the catalog nodes' |
| Keep the lending code for one release | That is most of the mechanism |
| Delete it once the source reports its own copy | Chosen. It is one short file, `node/upgrade.go` |

The reserves' names leave the control state with the leader's first record. `upgrade/stores-free-the-trees-that-they-kept.sh` checks both on a site made by c593eaaa, and then loses both catalogs.

**Costs.** This release can't lend the old trees back, so a site that has just lost both catalogs must recover before it upgrades. `doctor` and the changelog say so.
Until they go, the old trees no longer count against `node.store.capacity`. They took at most a quarter of it, and the store still watches the disk's free space.

**Deleted with the mechanism.**

- Scripts: `stores/hung-reserves-keep-the-holds.sh`, `stores/reserve-takes-the-whole-store.sh` and `pins/reserve-refuses-a-tree-that-fits.sh`. Each is about a reserve's own disk or room.
- Go tests: `node/reserve_test.go`, `replica/reserves_test.go`, `replica/hung_reserve_test.go` and `control/reserves_test.go`. `TestAFailedEvacuationIsAProblemOnlyWhileItIsWanted` moved to `replica_test.go`.
- `transfer.TestATransferThatDoesNotFitLeavesNothing`, with `Receiver.Fits`, and two assertions on `Store.Stuck` in `store/stall_test.go`. Only reserves used those.

**Replaced.** `operator/resets-invent-workers-and-reserves.sh` looked for the word "reserve" in `verify`, which could no longer fail. It now requires exactly one result for the store.

## Second reading

`pins/put-off-rescue-without-a-copy.sh` still blocked the reserves as its trigger, so it had become the same as its control. Its trigger is now the source's failing copy, and both hold. So does the upgrade's script.
One deleted test had an evacuated pin outlive both catalogs while the source couldn't write its copy. That is no longer promised, and `status` says what is at risk.
