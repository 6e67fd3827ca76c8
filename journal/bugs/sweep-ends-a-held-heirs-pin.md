# The sweep ends a pin for a hidden job that is only held, or depends indirectly

**Found by** a tester, in what [an earlier fix](sweep-ends-an-early-heirs-pin.md) left. A job with `--export-file` named the pin of another that had yet to start. It was only held, or depended on that one through a third.
It failed at its start, as the pin had ended. It runs if its flags aren't hidden.

**Promise.** A job's own pin lasts until the last job that names it (SLURM3, SLURM8).

**Cause.** The sweep guessed which pins a hidden job might name, from when it was first seen and from its direct dependencies.

**Fix.** It no longer guesses. No command shows what the plug-in tells the prolog, but the controller saves that in `job_state`, for `srun` and `salloc` too. While a hidden job that could join a finished job's pin waits, the sweep
searches that file for the pin's name (`slurm/heirs.go`). For its first 25 s, when it may not be saved yet, a hidden job keeps the pins that were in use in the last 25 s. If the file can't be read, it keeps all that it could join.
The reading of dependencies has gone. So have the two tests of the guesses; their three scripts still pass.

**Cost.** Such a sweep reads the whole file. The search can't tell whose setting it has found, so while another hidden job waits, a finished heir keeps the pin until Slurm forgets it, after `MinJobAge`. It was run with Slurm 22.05 only.

**Tests.** `TestAHiddenJobKeepsThePinOfOneThatHasYetToStart`, `TestAFinishedJobsPinStaysForAHiddenJobThatMayNameIt`, and `e2e/bugs/slurm/sweep-ends-a-held-heirs-pin.sh`, also with `INDIRECT=1`.
