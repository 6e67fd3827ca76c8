# The next `srun` missed a crashed one's writes

- **Found by** the tester of clients and connectors.
- **How it showed.** After a task's `SIGSEGV`, the next `srun` on another node started without its writes, and replaced them.
- **Cause.** A killed step is copied by the epilog, and `srun` returns before that.
- **Fix.** [That of a singleton chain](singleton-chain-loses-its-checkpoint.md).
- **Test.** `TestALayerBelongsToOneRun` and `e2e/bugs/layers/next-srun-misses-a-crashed-ones-writes.sh`.
- **Cost.** None of its own.
