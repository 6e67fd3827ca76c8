# A rotation publishes a failed receive

**Found by** a tester of the drivers. Script: `e2e/bugs/drivers/rotation-publishes-a-failed-receive.sh`.

An incremental `btrfs receive` into `hourly.0` broke off, and the source refused what it left. The site's next rotation renamed that to `hourly.1`, and the source published it.
A job got 288 KiB of a file of 1 MiB, and `status` had no problem.

**The promise.** What `btrfs receive` makes is adopted once it is read-only, and names may rotate ([drivers](../docs/drivers.md#directory)).

**Cause**, by reading. `finishOf` in `internal/source/driver/directory/whole.go` gives `errReceiving` only if it finds no rename. Any rename makes the subvolume a whole plain copy.

Open.
