# A btrfs snapshot that was received late was published after a newer one

**Found by** a tester of the drivers' fixes. On a target of `btrfs receive`, `data.20260105` arrived after `data.20260106`. A job read Tuesday's tree, and a later one Monday's. `status` had no problem. d25255d has it too.

**Promise.** B2, TREE4, DIR1.

**Cause.** A received snapshot's transaction and ctimes say when it arrived. `newDater` (`internal/source/driver/directory/age.go:127-131`) goes by those alone, and gives a rank by the date in the name only to copies and images.

**Test.** `e2e/bugs/drivers/received-snapshot-goes-backwards.sh`.

**Fix.** A received snapshot goes by the date in its name, or else by the sender's transaction. Mounted images go by their dates too. Test: `directory.TestAReceivedSnapshotIsAsOldAsWhatWasSent`.
