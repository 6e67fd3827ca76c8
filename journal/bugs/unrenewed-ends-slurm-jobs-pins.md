# `unpin --unrenewed` ended Slurm jobs' pins

**Found by** a tester of Slurm and warming. It ended the pins of an allocation between steps, an array between tasks, and a queued job.

**Cause.** The sweep renewed a pin only after a quarter of its lifetime, which passed for disuse.

**Fix.** The sweep renews at every turn, and the limit is tested in the transaction, as in [unrenewed-ends-a-pin-in-use](unrenewed-ends-a-pin-in-use.md). It costs a write for each pin once a minute.

**Test.** `TestUnrenewedSparesAPinInUse`. Only `e2e/bugs/slurm/unrenewed-ends-slurm-jobs-pins.sh` shows the sweep's part.
