# A moved link passed an unsaved layer

- **Found by** the tester of the fixes for a Slurm job's `DIR`.
- **How it showed.** A Slurm job's `DIR` had a link on its way, and its disk turned read-only, so the layer stayed unsaved. `DIR` was copied to another disk, and the link was pointed there. The next job on that worker gave the same path. It wasn't refused, lacked the unsaved writes, and succeeded.
- **Cause.** After [an earlier fix](link-to-dir-passes-an-unsaved-layer.md), the agent knew a Slurm job's `DIR` only by its path without links.
- **Fix.** The agent gets both paths. Copies go by the given one, and so follow a link that moves with its directory. Two layers share a directory if they have either path in common.
- **Test.** `TestAnUnsavedLayerIsKnownByEitherPath`, `TestTheAgentGetsADirectoryWithAndWithoutLinks` and `e2e/bugs/layers/moved-link-passes-an-unsaved-layer.sh`.
- **Cost.** An optional field in the request and in the layer's record. A `run` gives only the path without links, so after such a move it doesn't find that layer.
