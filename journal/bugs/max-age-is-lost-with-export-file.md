# `--farsnap-max-age` was lost with `--export-file`

**Found by** a tester of Slurm and warming. Such a job ran on a snapshot of any age.

**Cause.** The age and look-ahead travelled only in the environment, which that flag replaces.

**Fix.** All four flags go in the controller's record of the job, and so in the node's (format 2).

**Test.** `TestEachStartIsJudgedAnew`, and `e2e/bugs/slurm/max-age-is-lost-with-export-file.sh`.
