# `--farsnap-max-age` skipped later starts

**Found by** a tester of Slurm and warming. An array's second task ran on a snapshot of any age.

**Cause.** The destination skips the check for a tied job, which is meant for later steps, and all tasks share a tie.

**Fix.** The node checks the age at each script's start, by its own clock. So a requeued job with that flag can now fail, as the flag asks.

**Test.** `TestEachStartIsJudgedAnew`, and `e2e/bugs/slurm/max-age-skips-later-starts.sh`.
