# A recovery misses a renamed mount

*Replaced by [second-place](../second-place.md).*

**Found by** the fixer of [recovery-misses-a-renamed-snapshot](recovery-misses-a-renamed-snapshot.md), of which it remains. Script: `e2e/bugs/drivers/recovery-misses-a-renamed-mount.sh`.

A pinned block snapshot was mounted at `daily-1` instead of `hourly-1`. After a loss of `source.dir` it counted as released, and the job got `EIO` for a cold file.

**The promise.** A hold follows a rename, and after a loss of `source.dir` the source finds the destination's snapshots again ([drivers](../../docs/drivers.md#directory)).

**Cause**, by reading. `origins.go` in `internal/source/driver/directory` goes by identity, which all snapshots of one device share.

**Not tried.** A walk of every mount would find it. But if it had been deleted, that could take one with the same metadata and other bytes.

Open.
