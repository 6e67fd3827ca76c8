# A renamed subvolume passes for a failed receive

**Found by** a tester of the last changes. Script: `e2e/bugs/drivers/renamed-subvolume-passes-for-a-receive.sh`.

After a read-only snapshot, a site made a copy in the subvolume `2.tmp`, which a round refused. Once whole it was renamed to `2`, and the source refused it as a failed receive. The site had never received anything.

**The promise.** A plain copy is adopted once it has been renamed ([drivers](../../docs/drivers.md#directory)).

**Cause.** `checkNotReceiving` in `internal/source/driver/directory/whole.go` takes a subvolume that was refused under another name for a site's first receive.
That came with the fix of [rotation-publishes-a-failed-receive](rotation-publishes-a-failed-receive.md).

Open.
