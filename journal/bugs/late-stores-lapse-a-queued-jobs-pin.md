# Stores that return late let a queued job's pin lapse

**Found by** a tester. Script: `e2e/bugs/slurm/late-stores-lapse-a-queued-jobs-pin.sh`.

All catalog nodes restart, and most stores stay down for a pin lifetime. The sweep runs throughout. When the stores return, a pin that a queued job names lapses before the sweep can renew it, against SLURM8 and PIN9.
d25255d keeps the pin.

**Cause.** The sweep's `lease.List` and `Jobs` wait while names are in doubt, so it renews nothing. That time still counts towards a lapse: `lostUntil` (`internal/meta/control/lapse.go`) covers it only while the doubt lasts,
and falls back to 0 once the stores show that nothing was restored. The next tick then races with the next sweep.

**Fix.** The uptime by which pins age stands still while restarted nodes wait for their witnesses, or have been replaced (`timeStands`).

**Cost.** Unrenewed pins, and the holds that the source keeps after a restore, last longer by that wait.

**Test.** `TestWaitingForTheStoresDoesNotAgeAPin`, which failed without the fix.
