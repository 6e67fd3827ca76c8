# A trial on a site's dataset destroyed its snapshots

**Found by** a tester of the ZFS driver. While a site's source was stopped, `lab up` and `lab down` ran on its dataset. Both of its snapshots went, and its pinned job got `EIO`.

**Cause.** The owner in the hold tags came from the dataset alone, so every source of a dataset was the same owner. The lock guarded only a running one.

**Fix.** The dataset is marked with its deployment, a digest of the CA's key. Another deployment refuses to start while the first holds anything, and gets an owner of its own otherwise.
The manual lets an operator replace the CA, so the owner is also kept in `source.dir`; either proof is enough. If both are lost, the refusal gives the command that hands the holds over.

An unmarked dataset, as the last release left it, is taken on by the first source that starts. I considered refusing when `source.dir` is empty too, but a standby that is upgraded first is just that.
A lab therefore asks `zfs.HasHolds` before it starts anything. I rejected letting two deployments share a dataset: each would count the other's snapshots as the site's.

**Test.** `TestAnotherDeploymentTakesNoHolds`, `TestHoldsOfVersion1AreTakenOn`, and `e2e/bugs/zfs/second-source-destroys-pinned-snapshots.sh`.
