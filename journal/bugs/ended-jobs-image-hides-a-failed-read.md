# An ended job's loop device hid another job's failed read

**Found by** a tester of the read path's fixes. Two jobs shared a loop device, which the second showed only under an overlay. After the first had failed, the second read 4 of 32 MB and exited with 0.

**Cause.** [That fix](failed-image-kills-a-job-with-its-own.md) charged nobody while a blamed device was busy.

**Fix.** It does so only while a process of the blamed job is left.

**Tests.** The script, and `TestTheLastReadsOfAnEndedJobsLoopDeviceFailNoOtherJob`.

A job with such an overlay is [now never spared](idle-shells-image-takes-the-blame.md).
