# The sweep ends a pin for a hidden job that was queued before it

**Found by** a tester of the pins. A pipeline was submitted at once. Its second job had `--export-file`, depended on the first, and named the first's pin. The first waited for a few sweeps before it ran.
The second then failed at its start, as the pin had ended. It runs if its flags aren't hidden, or if the site has no other pin.

**Promise.** slurm.md says that a job's own pin lasts until the last job that names it (SLURM3, SLURM8).

**Cause.** `heirs.of` (`slurm/heirs.go`) kept a pin only for jobs that were first seen during its life. That begins with the first job's start, and not with its submission.

d25255d keeps no finished job's pin for a waiting job.

**Fix.** A hidden job also keeps the pins of the jobs that it directly depends on. One that is only held, or depends on the job through another, still doesn't, and slurm.md doesn't promise it.
Keeping the pin of every job that was queued with it was rejected: a user with thousands of those would run out of pins.

**Cost.** Such a pin lasts until the dependent job has started.

**Tests.** `TestAHiddenJobKeepsThePinsOfThoseThatItDependsOn` covers the reading of dependencies, and `e2e/bugs/slurm/sweep-ends-an-early-heirs-pin.sh` the sweep.

[A later fix](sweep-ends-a-held-heirs-pin.md) replaced this one, and its Go test.
