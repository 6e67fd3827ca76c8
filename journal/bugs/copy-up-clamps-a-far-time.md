# A copy-up clamps a far time

- **Found by** the tester who worked as a researcher.
- **How it shows.** A file that is dated before 1901 or after 2446 gets the nearer of those once the job opens it for writing.
- **Cause.** A layer is an ext4, which has no other years, and overlayfs shows the copy's time.
- **Test.** `e2e/bugs/layers/copy-up-clamps-a-far-time.sh`.

Open. Judged by reading: only tmpfs and btrfs have all times, and neither can set a layer's room aside. The view could refuse the copy-up, but that would stop each real write, which gives the file a right time.
The clamp [no longer counts as a change](opened-file-with-a-far-time-undoes-a-write.md).
