# A link to `DIR` passed an unsaved layer

- **Found by** the tester of clients and connectors.
- **How it showed.** A Slurm job's `DIR` had a link on its way, and its copy failed before it had begun. A `farsnap run` on that worker gave the same path. It wasn't refused, lacked the unsaved writes, and exited with 0.
- **Cause.** `awaitEarlier` in `layer/end.go` compares paths. `run` resolves the links in its own, and a Slurm job didn't.
- **Fix.** [The process that finds `DIR`'s inode](chain-through-a-link-loses-its-checkpoint.md) also resolves its links. The agent gets [both paths](moved-link-passes-an-unsaved-layer.md), and compares each.
  A layer from before the upgrade has only the given path, so a `run` doesn't find it. The agent still takes a path through a bind mount for another directory.
- **Test.** `TestTheAgentGetsADirectoryWithAndWithoutLinks`, `TestAnUnsavedLayerIsKnownByEitherPath` and `e2e/bugs/layers/link-to-dir-passes-an-unsaved-layer.sh`.
- **Cost.** An optional field in the request and in the layer's record.
