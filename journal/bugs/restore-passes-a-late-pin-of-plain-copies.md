# With the `directory` driver, a restore that wiped stores hide shows an older snapshot

**Found** while fixing [the same on btrfs](restore-passes-a-pin-that-is-heard-late.md). `source.dir` and the catalog node were restored from backups, the only store was wiped, and the worker of a newer pin was paused.
A new job got snapshot 1, after 3 had been shown.

**Cause.** The site learns how far it may have been from the source's highest number, which only btrfs and ZFS had at their start.

**Fix.** This driver takes that number from the copy of its catalog, before it answers any call (`recallRoll`, in `source/keptroll.go`). A source that has no copy can't know it.

**Cost.** If the copy's disk hangs, the start waits for 20 s, and goes on without the number.

**Test.** `e2e/bugs/pins/restore-passes-a-late-pin-of-plain-copies.sh`.
