# A restore of all nodes revives an ended pin

The source's list of names has since been replaced by [claims](../claims.md).

**Found by** a tester of the operator's tools. Script: `e2e/bugs/operator/restore-of-all-nodes-revives-an-ended-pin.sh`.

Three nodes with both roles, as `init` proposes, are restored from a `tar` backup. The source is intact and the link is up. A pin that was ended since the backup is live again, on a released snapshot.
`farsnap pin NAME` then gives snapshot 1 after a job has seen 2, and its changed files can't be read, against B2, TREE4 and PIN3. The site also evacuates that pin.

**Cause.** The fix of [ended-pin-returns](ended-pin-returns.md) needs a store that has kept its disk. The source's list of pins only closed lost names (`closeLostName`, in `internal/meta/control/handback.go`).
It ended no restored pin that it lacked, and nothing in it showed that it was newer than the backup.

**Fix.** The list now has the lineage of the state that gave it. If that has gone on from the restored state's, a named pin that the backup has and the list lacks has ended (`dropUnlisted`, in `unlisted.go`).
That is tested when the source answers, and again after each store's copy, which may be from a slightly later backup. An older list, another site's, and that of a copy which has gone its own way end nothing.
Nor does any list end a pin that an agent has handed back, which the source may never have heard of.

**Rejected.** The newest pin's revision can't date the list, since it falls when that pin ends. A released hold proves nothing, since the pin may have been evacuated.

**Cost.** The ledger and each `Sync` have up to 64 more pairs of numbers. A change of the pins or the head may take one more call and one more write of the ledger.

**Not covered.** The pin still returns if the source never heard of its end, if the site went on without the source (`dismiss --witnesses`), or if all nodes have restarted 64 times since the backup.
A pin without a name returns too, and lapses: the list lacks those, and no new job can ask for one.

**Tests.** `control.TestTheSourcesListEndsPinsThatARestoreRevived`, which failed without the fix, and `TestOnlyALaterListOfTheSameHistoryEndsPins`.

**What failed.** The first version ended a live pin in [unheard-move-releases-live-holds](unheard-move-releases-live-holds.md), as a run of the scripts showed. The old node's list, in which the pin had lapsed, continued the new node's unchanged history.
The source now keeps no lineage with a contested or replaced leader's list. That script is the test, and now calls an ended pin a bug, where it called it a failed set-up.
Where [nobody can tell the old node](untold-old-node-releases-live-holds.md), the pin still ends, and used only to lose its hold. The fix stays, since a restore of all nodes is far likelier.
