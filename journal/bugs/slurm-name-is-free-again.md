# An ended name became free again

What was left of K1, **found by** reading. A name under `slurm/` was forgotten after seven pin lifetimes, and any ended name past 200,000 names. A worker that asked for it then got a newer tree.

**Cause.** Forgetting made room, and let job ids come round again.

**Fix.** Slurm's names are kept like users'. A job that has had a tree is tied to it, so an untied job may start its own name once that name's pin ended long ago; nobody else may.
A name that the state has no room for leaves a 64-bit hash in one of its owner's 256 shards, which the stores copy too (`control/spent.go`). Past two million hashes the largest shard
drops its own, and all of its names count as ended.

A Bloom filter for all users was rejected, since one could fill it for the rest. So was refusing new names at the limit, which would stop a site after 200,000 jobs.

**Cost.** Up to 16 MB more in the state and in each store's copy. After some two million names, their heaviest user must begin some new names with `farsnap pin`. Shells and Slurm's jobs needn't.

**Test.** `TestASlurmPinIsItsUsers`, `TestAnEndedNameNeverGivesANewerTree`, `TestASpentNameStaysEndedThroughAWipe`, `TestTheLargestShardIsFullFirstAndFreesNoName`, and
`e2e/bugs/pins/slurm-name-is-free-again.sh`.
