# A failed image killed a job that had a loop device of its own

Found in a reading of the fix of [failed-image-kills-another-job](failed-image-kills-another-job.md). Two jobs of one user and pin each mounted an image. One's read failed, and both were killed.

**Cause.** Any loop device on the view made its job a suspect. The new script showed a second cause, which also failed the older script on a busy machine: a killed job's reader
goes on failing page after page once its `run` has ended, and those failures were charged to the jobs that were left.

**Fix.** The failed read is answered only after it has been charged, so a device that is seen idle meanwhile didn't make it. Nor did one on another name, if the file has only one.
The view remembers the devices that it has blamed, and charges nobody while one of those still reads [and its job has a process left](ended-jobs-image-hides-a-failed-read.md). `LOOP_GET_STATUS64` would give the inode, but opening the device can wait for that very read.

**Tests.** `TestALoopDeviceIsSuspectedOnlyWhileItMayWaitForTheFile`, `TestTheLastReadsOfAnEndedJobsLoopDeviceFailNoOtherJob`.

**Cost.** A job's first such failure comes 0.1 s later. Jobs that share one device [still fail together](shared-loop-device-fails-both-jobs.md), since nothing shows for whom it reads. `mount -o loop` reuses a device for the same file.

**Later.** The matching of names and its test are gone, since [Linux names the device](mapped-image-hides-a-failed-read.md).
