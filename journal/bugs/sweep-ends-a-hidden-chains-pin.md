# The sweep ends the pin of a chain of jobs with hidden flags

**Found by** a tester of the clients, after [the fix for one successor](sweep-ends-a-hidden-childs-pin.md). Each job submitted the next with `--export-file` and `--farsnap-pin=$FARSNAP_PIN`. The third failed, as the pin had ended.

**Promise.** A job's own pin lasts until the last job that names it.

**Cause.** A pin was kept only for hidden jobs that were first seen while its own job ran.

**Fix.** The time in which any job is tied to the pin, or names it, counts too.

**Cost.** Such a pin lasts as long as the chain.

**Test.** `TestAFinishedJobsPinStaysForAHiddenJobOfItsTime`, and `e2e/bugs/slurm/sweep-ends-a-hidden-chains-pin.sh`.

[A later fix](sweep-ends-a-held-heirs-pin.md) replaced this one, and its Go test.
