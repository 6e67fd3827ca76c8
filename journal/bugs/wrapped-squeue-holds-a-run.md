# A wrapped `squeue` held a `run`

- **Found by** the tester of the fixes for a Slurm job's `DIR`.
- **How it showed.** The `squeue` of a site was a script that called the real one, and the controller was paused. A `run` on a `DIR` that a Slurm job once had waited until the real one gave up, and not for 10 s.
- **Cause.** `command` in `slurm/queue.go` killed only its child, and then waited for the pipes to close.
- **Fix.** It waits 2 s for the pipes at most.
- **Test.** `TestAWrappersChildHoldsNoCommand` and `e2e/bugs/layers/wrapped-squeue-holds-a-run.sh`.
- **Cost.** Those 2 s, and the real `squeue` lives on until it gives up. A wrapper that exits and leaves a process with its output open for longer counts as failed.
