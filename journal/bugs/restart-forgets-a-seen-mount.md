# A restart forgets a seen mount

**Found by** the tester of the source's fixes. Script: `e2e/bugs/source/restart-forgets-a-seen-mount.sh`.

The source saw a mount come and go around the site's snapshot, and restarted before it adopted that. Jobs saw an empty directory.

**Cause.** [The log of mount points](mount-between-adoptions-shows-an-empty-directory.md) was only in memory.

**Fix.** It is saved to `mounts.json` within a second of each change. Another machine that takes over has only its own.

**Test.** `TestARestartForgetsNoMount`.
