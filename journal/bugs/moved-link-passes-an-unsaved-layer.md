# A moved link passes an unsaved layer

- **Found by** the tester of the fixes for a Slurm job's `DIR`.
- **How it shows.** A Slurm job's `DIR` has a link on its way, and its disk turns read-only, so the layer stays unsaved. `DIR` is copied to another disk, and the link is pointed there. The next job on that worker gives the same path. It isn't refused, lacks the unsaved writes, and succeeds.
- **Cause.** Since [an earlier fix](link-to-dir-passes-an-unsaved-layer.md), the agent knows a Slurm job's `DIR` only by its path without links, and `awaitEarlier` in `layer/end.go` compares just those.
- **Test.** `e2e/bugs/layers/moved-link-passes-an-unsaved-layer.sh`.

Open.
