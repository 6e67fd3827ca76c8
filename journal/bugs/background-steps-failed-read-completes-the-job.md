# A background step's failed read didn't fail its job

- **Found by** the tester of the clients.
- **How it showed.** The script ended within the step's two seconds of grace.
- **Cause.** The script's watcher knew only its own reads.
- **Fix.** A failed read returns only once the step's watcher has noted it at the controller, or after 5 s. The script's watcher looks for that note at its end.
- **Test.** `TestNoFailedReadGoesUnseen` and `e2e/bugs/slurm/background-steps-failed-read-completes-the-job.sh`.
- **Cost.** One `squeue` at each script's end.
