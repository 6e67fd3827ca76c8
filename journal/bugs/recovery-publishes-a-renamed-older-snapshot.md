# A recovery publishes a renamed older snapshot

**Found by** a tester of the drivers. Script: `e2e/bugs/drivers/recovery-publishes-a-renamed-older-snapshot.sh`.

Jobs had the btrfs snapshot `hourly-3`. While `source.dir` was lost, the site deleted it, and renamed `hourly-2` to `daily-2`. The source published `daily-2`, and `status` had no problem.
Under its first name it is refused.

**The promise.** No job sees an older snapshot after a newer one ([promises](../../docs/internals/promises.md)).

**Cause**, by reading. With the head and `source.dir` gone, `publishedLocked` in `internal/source/guard.go` knows only when the head was adopted, and not its transaction.
A rename sets the ctime of a read-only subvolume's top, which `dater.add` in `internal/source/driver/directory/age.go` counts, so the snapshot seems to be from after that.

**Fix.** The ctime of a btrfs snapshot's top counts only up to its making, or its mtime if that is later. The script is the test.

**Cost.** None is known.
