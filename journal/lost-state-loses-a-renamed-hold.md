# A lost `source.dir` loses a renamed snapshot

**Found by** a tester of the last changes. Script: `e2e/bugs/drivers/lost-state-loses-a-renamed-hold.sh`.

A pinned snapshot was renamed from `20260101-hourly` to `20260101-daily`, and its hold followed it. After a loss of `source.dir`, the job's changed files gave `EIO`.
`status` called the snapshot released, though it was whole and matched the pattern.
If the head has become `hourly.1` and there is no `hourly.0` yet, replication stops until there is one.

**The promise.** A hold follows a rename, and after a loss of `source.dir` the source finds the destination's snapshots again ([drivers](../docs/drivers.md#directory)).

**Cause**, by reading. A snapshot's UUID has a hash of the path at which it was adopted. `locate` in `internal/source/driver/directory` tries only the paths that some match has now.

Open.
