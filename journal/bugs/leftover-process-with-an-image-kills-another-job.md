# A leftover process's image killed another job

**Found by** the tester of the clients. A process outlived its job, and read a lost part of the image that the job had mounted. The user's other job on the pin was killed.

**Cause.** No live job had the loop device, so all were charged.

**Fix.** Before that, the agent looks for the device among all processes that have a mount of the view.

**Test.** Only the script.

**Left.** If such a process has the device only under an overlay, all jobs are still charged.
