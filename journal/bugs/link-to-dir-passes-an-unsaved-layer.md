# A link to `DIR` passes an unsaved layer

- **Found by** the tester of clients and connectors.
- **How it shows.** A Slurm job's `DIR` has a link on its way, and its copy fails before it has begun. A `farsnap run` on that worker gives the same path. It isn't refused, lacks the unsaved writes, and exits with 0.
- **Cause.** `awaitEarlier` in `layer/end.go` compares paths. `run` resolves the links in its own, and the plug-in [doesn't](chain-through-a-link-loses-its-checkpoint.md).
- **Test.** `e2e/bugs/layers/link-to-dir-passes-an-unsaved-layer.sh`.

Open.
