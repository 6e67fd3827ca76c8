# The sweep ends a pin for a hidden job that was queued before it

**Found by** a tester of the pins. A pipeline was submitted at once. Its second job had `--export-file`, depended on the first, and named the first's pin. The first waited for a few sweeps before it ran.
The second then failed at its start, as the pin had ended. It runs if its flags aren't hidden, or if the site has no other pin.

**Promise.** slurm.md says that a job's own pin lasts until the last job that names it (SLURM3, SLURM8). For hidden flags it promises only the pins that were in use at the submission, so this may be left as a limit.

**Cause.** `heirs.of` (`slurm/heirs.go:49`) keeps a pin only for jobs that were first seen during its life. It begins with the first job's start, and not with its submission.

d25255d keeps no finished job's pin for a waiting job.

**Test.** `e2e/bugs/slurm/sweep-ends-an-early-heirs-pin.sh`.

Open.
