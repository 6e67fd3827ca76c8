# A removed directory took a job's view

**Found by** a tester of the workers' fixes. While a job ran, its `--at` directory was removed and made again. The job then listed an empty tree, and ended with status 0.

**Promise.** A view never changes while it lives, and ends only with its job. A call waits or fails.

**Cause.** The view is mounted only in the job's namespace (`internal/worker/job/enter.go:173`). Elsewhere the directory is empty and free to remove, and Linux then detaches its mounts in every namespace. Nothing watches for that. A rename of a directory above it also took the view from its path.

**Script.** `e2e/bugs/jobs/removed-directory-takes-a-jobs-view.sh`. d25255d has it too.

**Fix.** Nothing can stop the removal, so `run` and `shell` watch for it, kill the command, and fail with the cause. They look four times a second and once at the end, so no such job
succeeds, though it may see the empty directory for a moment. A rename is left alone: the view moves with its directory, as any mount does. `run` now keeps the directory open, so its
file system is busy meanwhile.

**Test.** `TestAJobWhoseDirectoryIsRemovedFails`.
