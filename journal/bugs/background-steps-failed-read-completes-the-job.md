# A Slurm job whose script ends within two seconds of a background step's failed read is COMPLETED, and its `afterok` jobs run

**Found by** the tester of the clients. A data server ran as `srun … &`, and ignored `EIO`. The script made its result from no data, and ended.

**Promise.** A failed read, even an ignored one, fails its job.

**Cause.** `watch` in `internal/worker/slurm/watch.go` sleeps `FailureGrace` before it tells the controller. At the script's end, the batch step's watcher asks only about its own use.

**Script.** `e2e/bugs/slurm/background-steps-failed-read-completes-the-job.sh`.

Open.
