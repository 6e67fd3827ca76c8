# Ended jobs fail a large `warm`

**Found** as the cost of [an earlier fix](ended-jobs-fail-a-warm-that-fits.md). After nine small jobs, a `warm` of 85% of the stores evicts its own files for a day.

**Cause.** A store spares light jobs for a day after their last fetch, in up to half of its room.

**Open.** Nothing was built. A store could ask which pins have ended. But a small `warm` ends before its job begins, so any pass could then evict its files. Letting a `warm` displace
light jobs would let one user's evict what others' running jobs have read. A fix needs both: that the job has ended, and that the newcomer is a `warm` which fits. Second copies carry neither.
