# One long mount path stopped every job on a worker

**Found by** a tester who read farsnap beside its libraries. A user moved their mount's parent below 270 long names, and nobody could `run` or `unmount`.

**Cause.** The mountinfo library refuses the whole table for one line of over 64 KiB. The worker, the ZFS and `directory` drivers and the lab all called it.

**Fix.** All read the table through `base/mounttable`, which cuts each field to 16,000 bytes first. Skipping the line was rejected: the agent would take that
user's mount for gone. Ending a view now also passes over a copy that no path can reach. The cost is one more copy of the table in memory for each read.

**Test.** `TestOneLongLineHidesNoMount`, and `e2e/bugs/mounts/long-mount-line-stops-all-jobs.sh`.
