# A chrooted job hid its failed image

**Found by** a tester of the read path's fixes. It came with the fix of [leftover-process-with-an-image-kills-another-job](leftover-process-with-an-image-kills-another-job.md).
A job was chrooted below its overlay on an image, and a leftover process had the same loop device. The job's read failed, and it exited with 0.

**Cause.** Its table showed neither mount, so the read was taken for the leftover's.

**Fix.** A job that uses a file system which no table shows is never spared.

**Tests.** The script, and `TestAnOverlayThatNoTableShowsMayHideALoopDevice`.
