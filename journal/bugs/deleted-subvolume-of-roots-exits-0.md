# A job passes over root's deleted subvolume, and exits with 0

**Found by** reading [an earlier fix](roots-subvolume-in-a-shared-directory-exits-0.md). Script: `e2e/bugs/reads/deleted-subvolume-of-roots-exits-0.sh`.

Root deletes a subvolume in a shared directory after a snapshot, and before the source lists that. The call gets `EIO` and `run` prints a line, but a job that ignores errors succeeds.

**Cause.** Only the subvolume's own tree has its owner, and the snapshot has only its id.

**Why it stays.** Once that tree is gone, the snapshot is the same whoever made the subvolume. Failing the job would let any user [stop others' jobs](users-subvolume-kills-others-jobs.md)
with a short-lived subvolume. So one of the two promises must break, and this way needs root.

Open.
