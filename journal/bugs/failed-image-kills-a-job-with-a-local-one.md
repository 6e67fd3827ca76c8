# A failed image killed a job that read a local one

**Found by** a tester of the read path's fixes. It came with the fix of [bound-image-hides-a-failed-read](bound-image-hides-a-failed-read.md).

**Cause.** Any busy loop device with a size limit, as a SIF's has, matched a failed file that was large enough to hold it.

**Fix.** That guess is gone. A device must end where the file does.

**Tests.** The script, and `TestAnImageUnderAnotherNameIsKnownByItsSize`.

**Still open in some runs.** The script showed it again in 1 run of 15 on a busy machine. That wasn't traced; all jobs are charged if no device is found to wait.
