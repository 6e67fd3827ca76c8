# A restore lapsed a pin that `--for` kept

Found by the tester of pins. Script: `e2e/bugs/pins/restore-lapses-a-pin-that-for-keeps.sh`.

A pin that was kept for 100 s lapsed 37 s after a use which a restore had lost.

**The cause.** The time of the restore was worked out from the end of its grace, and was forgotten with that, after one usual lifetime.

**The fix.** It stays in the state, as `~lostuntil`.

**The test.** `TestAKeptPinsTimeStartsAgainAtARestore`.

**The cost.** One more key.
