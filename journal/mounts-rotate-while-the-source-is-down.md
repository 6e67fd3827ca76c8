# Mounts rotate while the source is down

**Found by** a tester of the core. Script: `e2e/bugs/drivers/mounts-rotate-while-the-source-is-down.sh`.

A pinned block snapshot moved from `hourly.1` to `hourly.2` while the source was down. After the source's start, the job got `EIO` for a changed file.

**The promise.** A hold follows its snapshot when names rotate, and a block device that is mounted again is walked before it is read ([drivers](../docs/drivers.md#directory)).

**Cause**, by reading. `sameMount` in `internal/source/driver/directory/remount.go` trusts the first mount that a run sees. Snapshots of one device have one identity, and their tops often have one ctime.
Only `checkNew` corrects that, and only for the match that it considers.

Open.
