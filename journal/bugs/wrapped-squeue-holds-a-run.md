# A wrapped `squeue` holds a `run`

- **Found by** the tester of the fixes for a Slurm job's `DIR`.
- **How it shows.** The `squeue` of a site is a script that calls the real one, and the controller is paused. A `run` on a `DIR` that a Slurm job once had waits until the real one gives up, and not for 10 s.
- **Cause.** `command` in `slurm/queue.go` kills only its child. It has no `WaitDelay`, so it then waits for the pipes to close.
- **Test.** `e2e/bugs/layers/wrapped-squeue-holds-a-run.sh`.

Open.
