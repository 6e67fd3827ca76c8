# `--export-file` left a job held

- **Found by** the tester of jobs that write.
- **How it showed.** Nothing was warmed, and nothing said why.
- **Cause.** That option drops the variables that the sweep reads.
- **Fix.** `sbatch` refuses the pair. That uses two symbols which it exports and doesn't promise, and was run only on Slurm 22.05.
- **Test.** `TestWritableJobs` and `e2e/bugs/layers/export-file-leaves-a-warm-job-held.sh`.
- **Cost.** None.
