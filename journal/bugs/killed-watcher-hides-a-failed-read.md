# A killed watcher hid a failed read

- **Found by** the tester of the clients.
- **How it showed.** The job was COMPLETED.
- **Cause.** The plug-in took the end of the watcher's socket for a good answer.
- **Fix.** It fails the job.
- **Test.** `TestNoFailedReadGoesUnseen` and `e2e/bugs/slurm/killed-watcher-hides-a-failed-read.sh`.
- **Cost.** Such a job fails even if no read did.
