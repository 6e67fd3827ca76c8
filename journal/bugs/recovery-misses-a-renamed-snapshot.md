# A recovery misses a renamed snapshot

**Found by** a tester of the drivers. Script: `e2e/bugs/drivers/recovery-misses-a-renamed-snapshot.sh`.

A pinned btrfs snapshot was renamed from `hourly-1` to `daily-1`, within the pattern. After a loss of `source.dir` the source didn't find it, though it was whole.
The job got `EIO` for a cold file, and `status` said that the snapshot was released earlier. When the head was renamed so, replication stopped until another match took its old name.

**The promise.** A hold follows a rename, and after a loss of `source.dir` the source finds the destination's snapshots again ([drivers](../../docs/drivers.md#directory)).

**Cause**, by reading. A snapshot's UUID starts with a hash of the path that it was adopted under. `locate` in `internal/source/driver/directory/rehold.go` tried only the paths that matches have now.

**Fix.** The driver lists each hold's first path and identity beside the catalog's copy, or else beside the config (`origins.go`). A match is the held snapshot only if it has that identity,
gives the UUID's hash with that path, and has its digest. Its age goes by the first name, so a rename lets no older match in. The tests are in `origins_test.go`.

**Rejected.** A search by the top's ctime. A rename changes that, and two snapshots can agree in all their metadata but differ by a write through a mapping.

The test of such a twin failed once in 50 runs, and showed an older bug. One UUID in 64 seems random, like those of 0.1.0, and got that search. It now refuses a match whose digest is in the UUID.

**Cost.** One small synced file for each new snapshot.

**What remains.** These are still found only if some match has their first name:
- automounts, as in `.zfs`, and mounted block snapshots and images, whose matches have no identity of their own;
- a snapshot that was renamed before it was listed, as under an earlier release;
- those of a source that can write the list nowhere, or has lost it too.
