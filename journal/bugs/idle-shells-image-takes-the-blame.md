# An idle shell's image took the blame for a job's failed read

**Found by** the tester of the clients. A job and a shell shared a loop device, which the job had only under an overlay. The job's read failed, and it exited with 0.

**Cause.** Once the device was found in one job, all in which it wasn't seen were spared. A job that had been blamed once also stood for every later failure.

**Fix.** A job with an overlay of its own is never spared, since an overlay's layers need no mounts. Devices are found by their numbers, so also below partitions and the device mapper,
and in a file system that is unmounted but still open. A blame lasts only while its device is busy.

**Tests.** The script, `TestAJobWhoseOverlayMayHideALoopDeviceIsNotSpared` and `TestAJobsLoopDeviceIsFoundWithoutItsMount`. Partitions and the device mapper weren't run.

**Cost.** A job with such an overlay fails with any loop device's read in its view, so with one of the same user, pin and worker.

**Left.** A job that has only a mapping in an unmounted image [was still spared](mapped-image-hides-a-failed-read.md).
