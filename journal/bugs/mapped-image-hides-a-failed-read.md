# A job exited with 0 while another was blamed for its loop device

**Found by** reading the earlier fixes. The job had only a mapping in an image that it had unmounted. Or it had its image under another name, on a device that ends before the file does.

**Cause.** The agent guessed the device from the file's name and size, and from which devices stayed busy. It didn't look at a job's mappings.

**Fix.** The guesses are gone. Each loop device has a workqueue with its own name (`loop_configure`), and `/proc/TID/comm` shows the queue that a worker is serving (`wq_worker_comm`), as in `kworker/u8:1+loop3`.
The worker waits for the failed read, so that names the device. A job has it if it is below one of the job's mounts, descriptors or mappings. A job whose mappings can't be listed within 5 s counts too.
A failure counts for all jobs if Linux names no device, or if nobody is seen to have it.

**Tests.** `TestOnlyTheJobsThatHaveTheNamedDeviceAreSuspected`, `TestAJobsLoopDeviceIsFoundWithoutItsMount`, `TestAKernelsThreadIsNamedAfterItsLoopDevice`, and `e2e/bugs/reads/mapped-image-hides-a-failed-read.sh`.
The two tests of names and sizes went with their code. Only Linux 7.3 was run.

**Cost.** Each such failure lists the mappings of the view's other jobs.

**Left, by reading.** A job that shares the device is missed if it has it only through another loop device, or as a registered file of `io_uring`.
