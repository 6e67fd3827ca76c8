# Ended jobs fail a large `warm`

**Found** as the cost of [an earlier fix](ended-jobs-fail-a-warm-that-fits.md). After nine small jobs, a `warm` of 85% of the stores evicts its own files for a day.

**Cause.** A store spares light jobs for a day after their last fetch, in up to half of its room.

**Fix.** Sparing ends only if the job has ended and the newcomer is a `warm` that fits. Either alone would be wrong: a small `warm` ends before its job begins, and one user's
mustn't evict what others' running jobs have read. So once a `warm` has counted over half of the room and no more than all, it calls each store. That asks which pins live, and stops
sparing the other jobs' blocks, second copies included.

**Tests.** `TestOnlyEndedJobsMakeWayForALargeWarm`, and the script.

**Cost.** One more call of the protocol, and a list of the pins for each store. A store knows the names of the last 4,096 jobs, and goes on sparing the others. Blocks that two
jobs have read stay protected, so a large `warm` can still fail beside those.

**After a restart.** The disks remembered whom to spare, but the names were only in memory, so the `warm` failed again (`RESTART=1`). A store now saves them every 5 s and when it stops.
Sparing only the live pins' jobs would need no file, but a store can't tell which users have joined a pin.
