# A later mount covers a job's `--at` that is a link

**Found by** a tester of the clients. A job's `--at` was a symbolic link to another file system. `farsnap mount` then put an older snapshot on the directory that held the link. Through `$FARSNAP_ROOT` the job read one file of each snapshot, and ended with status 0.

**Promise.** A view never changes while it lives, and no later mount can cover a job's.

**Cause.** `Shelter` gets the path with its links resolved (`internal/worker/job/enter.go:143`, `:158`), so the mounts that hold the links go on taking others. `FARSNAP_ROOT` is the path as given. Slurm's `show` does the same.

**Script.** `e2e/bugs/clients/later-mount-covers-a-linked-path.sh`. d25255d has it too.

**Fix.** `Shelter` now follows the path itself, and shelters the way to each link as well as to the end. `run` and Slurm both give it the path as it was written. **Test:** `TestNothingCoversAView`.
