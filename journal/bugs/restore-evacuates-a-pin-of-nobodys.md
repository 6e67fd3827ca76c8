# A restore evacuates a pin that is nobody's

**Found by** a tester of the operator's tools. Script: `e2e/bugs/operator/restore-evacuates-a-pin-of-nobodys.sh`.

The catalog nodes are restored from a backup that is over a minute old, and whose head the source has released. No job has that snapshot, and the source has room.
From then on each file that is overwritten crosses the link unopened, and the stores keep it: 20 MB of 20 MB. `status` says that a pin has lost files, and `verify` exits with 3. With d25255d the script passes.

**Promise.** Contents are pulled only when a job opens them (B9), `status` names only what is wrong (OPS1), and `verify` calls only damage `damaged` (OPS8).

**Cause.** `noteAlive` in `internal/meta/control/doubt.go` pins the backup's head as `restart-…`. The source no longer holds that, so `rescuableLocked` in `internal/source/rescue.go` takes the pin for an evacuated one.
The rescue finds files missing, since nothing was ever evacuated. The pin is of the whole tree, and moves with each head until it lapses. `farsnap unpin --id` ends it sooner.

**Fix.** Such a pin is for a restore that nobody shows. Once one has been shown, the source keeps all that it holds for a pin lifetime anyway. So the pin then ends where its first move would begin
(`superseded` in `doubt.go`). Ending it only when files are missing would not do: after a time in which files were only added, none is.

Another restart before that first move was [fixed later](second-restart-evacuates-a-pin-of-nobodys.md).

**Test.** `TestTheSitesOwnPinIsNotEvacuatedAfterAKnownRestore`, which failed without the fix.
