# A hung `DIR` held a Slurm node

- **Found by** a reading of the code.
- **How it showed.** The step and the epilog waited for ever, and so did `layers discard`.
- **Cause.** Nothing had a limit.
- **Fix.** Copies report progress, also that of whoever has the lock. Slurm's hooks wait only while there is some, and the copy goes on without them. `discard` and `save --to` stop it.
- **Test.** `TestNoJobDrainsOrHoldsANode`.
- **Cost.** A job fails if its `DIR` stalls for twice `--start-timeout`, though its writes arrive later.
