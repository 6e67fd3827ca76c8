# A backup from before the upgrade revives an ended pin

The script now holds. [Claims](../claims.md) has the rule that replaced this entry's conclusion, and what is left.

**Found by** a tester of restores. Script: `e2e/bugs/operator/old-backup-revives-an-ended-pin.sh`.

Three nodes with both roles are backed up under d25255d, and the site is upgraded. A named pin is ended, and the source releases its snapshot. The nodes are then restored, with the link up.
The pin is live again: `farsnap pin NAME` gives snapshot 1 after a job has seen a newer one, and changed cold files give `EIO`, against B2, TREE4 and PIN3.

**Cause.** The fix of [restore-of-all-nodes-revives-an-ended-pin](restore-of-all-nodes-revives-an-ended-pin.md) needs the source's list to continue the restored state's lineage (`continues`, in `internal/meta/control/unlisted.go`).
A state of d25255d has none. Nor has it an id, so the source takes it for a second site of that name, and `status` calls the first silent.

Open.
