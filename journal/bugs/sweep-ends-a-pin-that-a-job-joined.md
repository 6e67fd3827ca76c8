# The sweep ended a pin that another job had joined

**Found by** a tester of Slurm and warming. A job submitted another with `--farsnap-pin=$FARSNAP_PIN`. When the first ended, the second lost its pin.

**Cause.** The sweep ended a finished job's pin before it looked at who else was tied to it, or named it.

**Fix.** It looks at those first, and ends a pin only if nobody has been tied to it since it was listed. A waiting job whose flags Slurm hides doesn't keep finished jobs' pins: it would
keep all of its user's. Such a job is refused at its start. The sweep now renews at every turn, for `unpin --unrenewed`, and refuses an interval of over a minute.

**Test.** `TestJobsThatJobsSubmit`, and `e2e/bugs/slurm/sweep-ends-a-pin-that-a-job-joined.sh`.
