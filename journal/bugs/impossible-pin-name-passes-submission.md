# An impossible name or path passed submission

- **Found by** the tester of the clients.
- **How it showed.** `sbatch` took `slurm/run-1` and `../data`.
- **Cause.** Only letters and lengths were checked.
- **Fix.** Both are refused.
- **Test.** `TestWritableJobs` and `e2e/bugs/slurm/impossible-pin-name-passes-submission.sh`.
- **Cost.** None.
