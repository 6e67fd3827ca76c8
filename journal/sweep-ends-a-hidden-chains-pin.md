# The sweep ends the pin of a chain of jobs with hidden flags

**Found by** a tester of the clients, after [the fix for one successor](sweep-ends-a-hidden-childs-pin.md). Each job submitted the next with `--export-file` and `--farsnap-pin=$FARSNAP_PIN`. The third failed, as the pin had ended.

**Promise.** A job's own pin lasts until the last job that names it.

**Cause.** A pin is kept only for hidden jobs that were first seen while its own job ran (`internal/worker/slurm/heirs.go:51`). The time in which later jobs were tied to it doesn't count.

**Script.** `e2e/bugs/slurm/sweep-ends-a-hidden-chains-pin.sh`. In d25255d the second job already fails.

Open.
