# A failed image killed a job that read a local one

**Found by** a tester of the read path's fixes. It came with the fix of [bound-image-hides-a-failed-read](bound-image-hides-a-failed-read.md).

**Cause.** Any busy loop device with a size limit, as a SIF's has, matched a failed file that was large enough to hold it.

**Fix.** Sizes and names no longer count, since [Linux names the device](mapped-image-hides-a-failed-read.md).

**Tests.** The script, and `TestOnlyTheJobsThatHaveTheNamedDeviceAreSuspected`.

**Its rare failures.** This script and its like failed in about 1 run of 15 on a starved machine, beside other scripts. That didn't repeat in 64 starved runs, but two causes were found:

- A job inherits the machine's overlays. Where `/` isn't shared, it keeps one that another script then unmounts. That looks like an overlay of its own, so it is never spared.
  Unmounting one at that moment failed the script. Such scripts now have a mount namespace of their own (`apart.bash`).
- By reading, the file's name had 200 ms to come. Without it, a device might match nothing, and all jobs were charged.
