# A killed job's image kills another job

**Found by** a tester of the read path's fixes. In an outage, a job's reader of an ext4 image is killed, and the job ends. Its loop device still waits, and that read fails later. The user's other job on the pin is killed.
Script: `e2e/bugs/reads/killed-jobs-image-kills-another-job.sh`.

**Cause.** No process has the device any more, so all jobs are charged.

**Why it stays.** The agent could find the device among all in sysfs, and charge nobody. But a device that nobody is seen to have looks just like one that a live job has in a way that the agent misses,
such as only by a mapping. That job would then exit with 0, which is worse. It would take a list of each job's devices, made while it runs. Neither was built.

Open.
