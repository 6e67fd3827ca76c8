# A failed receive that the source never saw is published

**Found by** a tester of the drivers. Script: `e2e/bugs/drivers/unseen-failed-receive-is-published.sh`.

It is what remains of [rotation-publishes-a-failed-receive](rotation-publishes-a-failed-receive.md), whose fixer foresaw it.

A site's first `btrfs receive` into `hourly.0` broke off, and the next rotation renamed that to `hourly.1`. The source then started, and published it.
A job got 288 KiB of a file of 1 MiB, and `status` had no problem.

**The promise.** What `btrfs receive` makes is adopted once it is read-only ([drivers](../../docs/drivers.md#directory)).

**Cause**, by reading. `checkNotReceiving` in `internal/source/driver/directory/whole.go` needs a whole receive, or a refusal under another name. With neither,
the subvolume passes for a copy that was made in it and renamed, since btrfs marks nothing until a stream ends.

Open.
