# Past receives refuse later copies

**Found by** a tester of the drivers. Script: `e2e/bugs/drivers/past-receives-refuse-later-copies.sh`.

A source that followed received snapshots was given a new pattern. There the site made each copy in a new subvolume, with the manual's sync, pause and rename.
The source refused each as an unfinished receive, and `status` said so. It came with the fix of [rotation-publishes-a-failed-receive](rotation-publishes-a-failed-receive.md).

**The promise.** A plain copy is adopted once it has been renamed, unless it is a subvolume among received snapshots ([drivers](../../docs/drivers.md#directory)).

**Cause**, by reading. `siteReceives` in `internal/source/driver/directory/whole.go` goes by the last adopted, whatever its pattern was, and only an adoption replaces that.

**Fix.** The last snapshot counts as a sign of receives only if it matches the present pattern. That costs nothing. The script is the test.
