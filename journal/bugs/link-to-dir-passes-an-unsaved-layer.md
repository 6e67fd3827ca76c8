# A link to `DIR` passed an unsaved layer

- **Found by** the tester of clients and connectors.
- **How it showed.** A Slurm job's `DIR` had a link on its way, and its copy failed before it had begun. A `farsnap run` on that worker gave the same path. It wasn't refused, lacked the unsaved writes, and exited with 0.
- **Cause.** `awaitEarlier` in `layer/end.go` compares paths. `run` resolves the links in its own, and a Slurm job didn't.
- **Fix.** [The process that finds `DIR`'s inode](chain-through-a-link-loses-its-checkpoint.md) also resolves its links, and the job's record keeps that path for the agent.
  If an ended layer has the path as it was given, as one from before the upgrade may, the job keeps that spelling, and so is still refused.
  A `run` doesn't find such a layer, and the agent still takes a path through a bind mount for another directory.
- **Test.** `TestTheAgentGetsADirectoryWithoutLinks` and `e2e/bugs/layers/link-to-dir-passes-an-unsaved-layer.sh`.
- **Cost.** One more call to the agent on each node, if the path has a link. `farsnap layers` shows the path without it.
