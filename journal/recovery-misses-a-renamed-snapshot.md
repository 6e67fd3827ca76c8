# A recovery misses a renamed snapshot

**Found by** a tester of the drivers. Script: `e2e/bugs/drivers/recovery-misses-a-renamed-snapshot.sh`.

A pinned btrfs snapshot was renamed from `hourly-1` to `daily-1`, within the pattern. After a loss of `source.dir` the source didn't find it, though it was whole.
The job got `EIO` for a cold file, and `status` said that the snapshot was released earlier. When the head was renamed so, replication stopped until another match took its old name.

**The promise.** A hold follows a rename, and after a loss of `source.dir` the source finds the destination's snapshots again ([drivers](../docs/drivers.md#directory)).

**Cause**, by reading. A snapshot's UUID starts with a hash of the path that it was adopted under. `locate` in `internal/source/driver/directory/rehold.go` tries only the paths that matches have now.

Open.
