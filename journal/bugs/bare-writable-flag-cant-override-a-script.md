# A bare `--farsnap-writable` couldn't override a script

- **Found by** the tester of jobs that write.
- **How it showed.** `sbatch` refused it.
- **Cause.** A bare flag always counted as the script's.
- **Fix.** As for [the dropped `DIR`](bare-writable-flag-drops-the-dir.md).
- **Test.** `TestWritableJobs` and `e2e/bugs/layers/bare-writable-flag-cant-override-a-script.sh`.
- **Cost.** None.
