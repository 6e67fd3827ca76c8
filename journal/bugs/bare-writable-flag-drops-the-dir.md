# A bare `--farsnap-writable` dropped the `DIR`

- **Found by** the tester of jobs that write.
- **How it showed.** The job's writes were thrown away.
- **Cause.** A bare flag always counted as the script's.
- **Fix.** The plug-in looks at where `getopt` is on the command line.
- **Test.** `TestWritableJobs` and `e2e/bugs/layers/bare-writable-flag-drops-the-dir.sh`.
- **Cost.** None.
