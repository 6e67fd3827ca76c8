# If a step's `farsnap-watch` is killed, a later failed read no longer fails its Slurm job

**Found by** the tester of the clients. The job read none of a lost file, was COMPLETED, and had nothing in its log.

**Promise.** A failed read, even an ignored one, fails its job.

**Cause.** `slurm_spank_task_exit` in `deploy/slurm/farsnap.c` takes the end of the watcher's socket for its word that all is well, and nothing starts another.

**Script.** `e2e/bugs/slurm/killed-watcher-hides-a-failed-read.sh`.

Open.
