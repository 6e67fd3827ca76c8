# Images of all disks hide a restore

What is left of K2, found while designing [the witnesses](head-without-witnesses.md). `e2e/bugs/remaining/disk-images-hide-a-restore.sh` shows it.

Images of the catalog node's and the store's disks are put back, with the link cut and no worker up that has seen more. A new job gets the images'
snapshot, which is older than one that was shown. That breaks B2 and TREE4.

Open, and no fix is possible within the other promises. An image keeps inodes and times of birth, so all that the site can read is what it would read after a
blackout at the time of the image. After a blackout, jobs must start without the source. A restore of files is noticed, and so is this one once the source, one
newer store or one such worker answers.
