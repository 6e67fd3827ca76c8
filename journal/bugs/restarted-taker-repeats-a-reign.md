# A restarted taker repeated a reign

**Found by** the tester of handovers and restores. Script: `e2e/bugs/source-machines/restarted-taker-repeats-a-reign.sh`. ca881442 doesn't have it.

It is [restored-place-makes-two-takers](restored-place-makes-two-takers.md), for an old taker that was dead and is started after the restore.

**Cause.** A reign's folder is its identity, and its number was the last one plus 1. A restored place gave a number twice, and both takers found their token there.

**Fix.** Each reign's number is the time in microseconds, as the first one's always was, or a random step above the last if the clock is behind. No format changes.

**Test.** `TestARestoredPlaceRepeatsNoReign`.
