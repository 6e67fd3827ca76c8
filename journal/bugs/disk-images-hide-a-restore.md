# Images of all disks hide a restore

The script now holds. [Claims](../claims.md) has the rule that replaced this entry's conclusion, and what is left.

What is left of K2, found while designing [the witnesses](../head-without-witnesses.md). `e2e/bugs/recovery/disk-images-hide-a-restore.sh` shows it.

Images of the catalog node's and the store's disks are put back, with the link cut and no worker up that has seen more. A new job gets the images'
snapshot, which is older than one that was shown. That breaks B2 and TREE4.

**No fix is possible within the other promises.** An image keeps inodes and times of birth, so all that the site can read is what it would read after a
blackout at the time of the image. After a blackout, jobs must start without the source. A restore of files is noticed, and so is this one once the source, one
newer store or one such worker answers.

A second fixer checked that, by reasoning alone. After the blackout READ5 demands the images' head, and after the restore TREE4 forbids it. So a fix needs something that differs between the two:

| Idea | Why it is no fix |
|---|---|
| The clock | A blackout can last as long as the images are old |
| A mark of a clean stop | An image of a stopped machine has it too |
| The id of the boot or of the mount | Both change in a blackout. A new mount within one boot would catch the script, but no restore that reboots |
| Tell idle workers of each head | That too would catch the script, but the job can run on a new worker, or one that was off |
| A counter in a TPM | Not every machine has one, and a virtual one goes back with its machine |

Open.
