# The sweep ends a pin that a job with hidden flags waits for

**Found by** a tester of the clients. A job submitted its successor with `--export-file` and `--farsnap-pin=$FARSNAP_PIN`. The successor failed at its start, as the pin had ended.

**Promise.** A job's own pin lasts until the last job that names it, and a waiting job whose flags are hidden keeps all its user's named pins.

**Cause.** The sweep spared a finished job's pin only for a job that was known to name it.

**Fix.** It also spares the pin for a job with hidden flags that entered the queue while the pin's own job ran, which is when `$FARSNAP_PIN` can be handed on (`slurm/heirs.go`).
Sparing it for any hidden job was rejected: a user with thousands of those queued would run out of pins.

**Cost.** Such a pin lasts until those jobs have started.

**Test.** `TestAFinishedJobsPinStaysForAHiddenJobOfItsTime`, and `e2e/bugs/slurm/sweep-ends-a-hidden-childs-pin.sh`.

[A later fix](sweep-ends-a-held-heirs-pin.md) replaced this one, and its Go test.
