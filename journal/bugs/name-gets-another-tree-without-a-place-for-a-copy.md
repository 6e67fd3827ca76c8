# Without a place for a copy, a restore of both sites gives a name another tree

What remained of [restore-of-both-gives-a-name-another-tree](restore-of-both-gives-a-name-another-tree.md), **found by** its fixer. Script: `e2e/bugs/recovery/name-gets-another-tree-without-a-place-for-a-copy.sh`.

A `directory` source can't write beside its snapshots. `source.dir`, the catalog node and the store are restored while a job is between two steps. Its next step got a newer tree under the same name, against TREE3 and PIN3.

**Cause.** The job's worker was the only machine left that had seen the pin, and it forgot a pin with its last view.

**Fix.** An agent keeps its last 256 named pins beside its high-water mark (`reader/lease/shown.go`). It sends them at the start of each epoch, and those of a name with each request for that name.
A state whose lineage lacks such a pin closes its name, as it does on the source's word (`meta/control/shown.go`). The pin isn't taken back, since the agent can't know whether it has ended.

**Cost.** One synced write when a worker first gets a named pin, and up to 100 KB from each worker after a restart of all catalog nodes.

**Limits.** If all that ever saw the pin are restored, cut off or 256 names further, nothing that answers knows the name.

**Tests.** `node.TestANameThatOnlyAWorkerRemembersGetsNoSecondTree` and `lease.TestOneUsersPinsPushOutNoneOfAnothers`.
