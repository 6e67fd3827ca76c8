# The sweep ends a pin that a job with hidden flags waits for

**Found by** a tester of the clients. A job submitted its successor with `--export-file` and `--farsnap-pin=$FARSNAP_PIN`. The successor failed at its start, as the pin had ended.

**Promise.** A job's own pin lasts until the last job that names it, and a waiting job whose flags are hidden keeps all its user's named pins.

**Cause.** The sweep tests `over` before `mayWant` (`internal/worker/slurm/sweep.go:91`), so a finished job's pin is spared only for a job that is known to name it. A waiting `salloc` or `srun` takes the same path.

**Script.** `e2e/bugs/slurm/sweep-ends-a-hidden-childs-pin.sh`. d25255d has it too.

Open.
