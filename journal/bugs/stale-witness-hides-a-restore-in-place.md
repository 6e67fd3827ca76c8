# A stale witness hid a restore that was written in place

Admitted by the manual, and shown by the fixer of pins. Script: `e2e/bugs/pins/stale-witness-hides-a-restore-in-place.sh`.

As [with a restore into a new directory](stale-witness-hides-a-restore.md), a name got a second tree and an ended pin returned.

**The cause.** Only the identity of etcd's directory showed a restore, and `cp -a` or `rsync` over it keeps that.

**The fix.** That directory has `mark.json` instead, which names its own identity and is replaced within a second of each change, as a store's copy is. A backup's mark then fits no file.
Restored nodes also count when the newest disk is that of a minority which kept its files, since those may have been down since the backup.

**The tests.** `TestABackupThatIsWrittenOverTheFilesShows`, `TestANodeThatWasDownSinceTheBackupHidesNoRestoreOfTheOthers`.

**The cost.** One small synced file a second at most on each catalog node, which nothing waits for.

A backup from the node's last second [needed more](stale-witness-hides-a-last-second-backup.md).
