# The sweep ends a pin for a hidden job that is only held, or depends indirectly

**Found by** a tester, in what [an earlier fix](sweep-ends-an-early-heirs-pin.md) left. A job with `--export-file` named the pin of another that had yet to start. It was only held, or depended on that one through a third.
It failed at its start, as the pin had ended. It runs if its flags aren't hidden.

**Promise.** A job's own pin lasts until the last job that names it (SLURM3, SLURM8). slurm.md lists which pins a hidden job keeps, and these aren't among them.

**Cause.** `heirs.of` (`internal/worker/slurm/heirs.go`) keeps the pins that were in use when the hidden job was first seen, and `awaited` (`waiting.go`) those of its direct dependencies.

**Script.** `e2e/bugs/slurm/sweep-ends-a-held-heirs-pin.sh`, and with `INDIRECT=1`. d25255d keeps no finished job's pin for a waiting job.

Open.
