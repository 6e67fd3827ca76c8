# If a job's `--at` lies in a `mount` that is then unmounted, the job loses its files, and `run` exits with 0

**Found by** the tester of the clients. A job had `--subtree vision --at /data/vision` while `/data` was a mount, which was then renewed. Its glob found 0 of 3 files, and nothing was said.

**Promise.** If its path comes to lead elsewhere, `run` kills its command and fails.

**Cause.** The job keeps its copy of the ended mount, so the way to its view gives `ENOTCONN`. `place.lost` in `internal/worker/job/place.go` counts only `ENOENT` and `ENOTDIR`, and its last look asks only the cache.

**Script.** `e2e/bugs/reads/unmount-above-takes-a-jobs-view.sh`.

**Fix.** If the job's path leads through another view, `run` asks that when the kernel's cache can't tell, and takes `ENOTCONN` for the loss of its path.

**Test.** `TestAViewsEndFailsAllButAnIdleShell`.

**Cost.** Nothing.
