# `sbatch` accepts `--farsnap-pin=slurm/run-1` and `--farsnap-warm=../data`, which can never work

**Found by** the tester of the clients. A job with that pin waited its turn, and failed at its start.

**Promise.** A name or path that can't be right is refused at submission.

**Cause.** `checkFlags` in `internal/worker/slurm/submit.go` checks only a name's letters, and only the length of the inputs.

**Script.** `e2e/bugs/slurm/impossible-pin-name-passes-submission.sh`.

Open.
