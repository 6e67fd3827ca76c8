# An image under another name matched no loop device

**Found by** a tester of the read path's fixes, in three ways. A job that had bound its image under another name exited with 0 after a failed read, while another's device was blamed.
Alone, it had all jobs killed (`bound-image-kills-another-job`). So did a leftover process's hard-linked image (`leftovers-linked-image-kills-another-job`).

**Cause.** A device was known only by its file's name.

**Fix.** Outside the job's path to the view, a device that ends just where the file does counts too. `LOOP_GET_STATUS64` would give the inode, but it can wait for the failed read, or ask the agent's own mount.

**Tests.** The three scripts, and `TestAnImageUnderAnotherNameIsKnownByItsSize`.

**Cost.** A job whose device on a file of that size is busy throughout the same 0.1 s fails too.

**Later.** That guess and its test are gone, since [Linux names the device](mapped-image-hides-a-failed-read.md).
