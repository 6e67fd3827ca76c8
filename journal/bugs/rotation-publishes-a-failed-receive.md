# A rotation publishes a failed receive

**Found by** a tester of the drivers. Script: `e2e/bugs/drivers/rotation-publishes-a-failed-receive.sh`.

An incremental `btrfs receive` into `hourly.0` broke off, and the source refused what it left. The site's next rotation renamed that to `hourly.1`, and the source published it.
A job got 288 KiB of a file of 1 MiB, and `status` had no problem.

**The promise.** What `btrfs receive` makes is adopted once it is read-only, and names may rotate ([drivers](../../docs/drivers.md#directory)).

**Cause**, by reading. `finishOf` in `internal/source/driver/directory/whole.go` gives `errReceiving` only if it finds no rename. Any rename makes the subvolume a whole plain copy.

**Fix.** Where `btrfs receive` made a match, or the one last adopted, no rename finishes a writable subvolume, unless it is a snapshot of a live tree. That covers full streams too.
Before a site's first whole receive, a subvolume that was refused under one name stays refused under any other.
Refusing every renamed subvolume would have stopped sites that make their copies in subvolumes.

**Tests.** `directory.TestARotationDoesNotFinishAReceive`, `TestARotationDoesNotFinishTheFirstReceive`.

**Cost.** Among received snapshots, a copy in a subvolume must be made read-only. So must a first copy that the source saw being made under another name. `status` says so.

**What is left**, by reading. If the source knows of no whole receive, and never looked at the failed one before its rename, it takes that for a whole copy.
btrfs marks nothing until a stream ends, so it is the same as a copy that was made in a new subvolume and renamed.
