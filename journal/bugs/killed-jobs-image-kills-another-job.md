# A killed job's image kills another job

**Found by** a tester of the read path's fixes. In an outage, a job's reader of an ext4 image is killed, and the job ends. Its loop device still waits, and that read fails later. The user's other job on the pin is killed.
Script: `e2e/bugs/reads/killed-jobs-image-kills-another-job.sh`.

**Cause.** No process has the device any more, so all jobs are charged.

**Why it stays.** [Linux names the device](mapped-image-hides-a-failed-read.md), so the agent could charge nobody. But a live job can read a device that nobody is seen to have:
`mount /dev/loop3 DIR` reads it with neither a descriptor nor a mount. That job could then exit with 0, which is worse. It would take a list of each job's devices, made while it runs.

The script waits until the device has a request, and until no process of the killed job is left in its namespace. That makes it certain.

Open.
