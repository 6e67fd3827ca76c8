# Two jobs that share a loop device fail together

What is left of [failed-image-kills-a-job-with-its-own](failed-image-kills-a-job-with-its-own.md). `mount -o loop` gives two jobs of one view the same device, and so the same file system. When one's read fails, both do.
Script: `e2e/bugs/reads/shared-loop-device-fails-both-jobs.sh`.

**Why the reader can't be told.** The request names the device's kernel thread, and sysfs counts requests only by device. That leaves a look at which job sleeps on the image, before the answer.
But a reader needn't have a request of its own. In `squashfs_cache_get` (`fs/squashfs/cache.c`), one that finds a block pending sleeps, and then takes `entry->error` from whoever began it.
It can join between the agent's last look and its answer, and is awake again before the next. Sparing the job that wasn't seen would then let it exit with 0 after a failed read.

A job that takes a device of its own, with `losetup --find`, isn't affected.

Open.
