# A received seed stops the copies that follow it

**Found by** a tester of the last changes. Script: `e2e/bugs/drivers/received-seed-refuses-later-copies.sh`.

A site's first match came by `btrfs receive`. The next was a plain copy in a subvolume of its own, renamed when whole. The source refused it, and `status` said so.

**The promise.** A change at the source reaches new jobs with the next snapshot.

**Cause.** `checkNotReceiving` in `internal/source/driver/directory/whole.go` refuses such a subvolume while any match is a received one.
It is a cost of the fix of [rotation-publishes-a-failed-receive](rotation-publishes-a-failed-receive.md), before which the copy was adopted.

Open.
