# After a Slurm step's copy to `DIR` has failed midway, files that the job then removes stay there, and the next job gets them

**Found by** the tester of the clients. The disk of `DIR` filled. The script removed its lock and scratch file, and the last copy succeeded. The next job had the lock.

**Promise.** The next job starts with a job's writes, and without what it removed.

**Cause.** `saver` in `internal/worker/layer/save.go` changes the baseline only on success, so no later copy knows what the failed one wrote.

**Script.** `e2e/bugs/layers/failed-copy-keeps-a-removed-file.sh`.

Open.
