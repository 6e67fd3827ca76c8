# Root's subvolume in a shared directory exits with 0

Found in a reading of the fixes. It came with the fix of [users-subvolume-kills-others-jobs](users-subvolume-kills-others-jobs.md). A snapshot doesn't say who made a nested subvolume, so one in a directory that others may write passes for a user's. The call gets `EIO` and `run` prints a line, but the job can exit with 0.

Open.
