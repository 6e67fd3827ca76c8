# A failed receive is published

**Found by** a tester of the core. Script: `e2e/bugs/drivers/failed-receive-is-published.sh`.

The `directory` driver followed `snaps/*/snapshot` on a target of `btrfs receive`. An incremental stream broke off in its first file, within 10 ms of its start.
The source published the writable subvolume that was left. A job read a file of 1 MiB as empty, and `status` had no problem.

**The promise.** The source publishes only what it knows to be whole ([failures](../../docs/failures.md#when-new-snapshots-wait)).

**Cause**, by reading. The source hears of renames only at the first wildcard, so `renameOf` in `internal/source/driver/directory/whole.go` goes by times. The top's ctime is within `renameSkew` of its parent's mtime.
The top doesn't count as `young`, since a snapshot inherits its birth time.

**Fix.** In a subvolume of the match's own, times show a rename only from half a second after btrfs made it. That also covers a full stream, and a match below the subvolume's top.
The subvolume then falls under [the rule for writable snapshots](begun-receive-is-published.md).

**Tests.** `directory.TestASubvolumesMakingIsNoRename`, `TestAReceiveIsAdoptedOnlyOnceItHasEnded`.

**Cost.** A subvolume that is made, filled and renamed within half a second is refused, unless the source heard the rename. The recipe pauses for two.
