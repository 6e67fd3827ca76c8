# A restarted taker repeats a reign

**Found by** the tester of handovers and restores. Script: `e2e/bugs/machines/restarted-taker-repeats-a-reign.sh`. It is open, and ca881442 doesn't have it.

It is [restored-place-makes-two-takers](restored-place-makes-two-takers.md), with the same cause, for an old taker that was dead and is started after the restore.

**Not tried.** A reign could have a random name, which its token carries.
