# A hard-linked SIF hides a failed read

- **Found by** a tester of the read path's last fixes.
- **How it shows.** A job's read of such an image fails while a shell's device on it is busy. The shell is blamed, and the job exits 0.
- **Cause.** That of [linked-sif-kills-another-job](linked-sif-kills-another-job.md).
- **Test.** `e2e/bugs/reads/linked-sif-hides-a-failed-read.sh`.
- **Fix.** The same.
