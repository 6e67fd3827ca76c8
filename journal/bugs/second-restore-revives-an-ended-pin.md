# A second restore revives an ended pin

The script now holds. [Claims](../claims.md) has the rule that replaced this entry's conclusion, and what is left.

**Found by** a tester of restores. Script: `e2e/bugs/operator/second-restore-revives-an-ended-pin.sh`.

Three nodes with both roles have two backups, and a named pin is ended after both. They are restored from the older, run, and are then restored from the newer, with the link up throughout.
The pin is live again, and `farsnap pin NAME` gives snapshot 1 after a job has seen 2, against B2, TREE4 and PIN3. A read of a changed cold file was still waiting after a minute.

**Cause.** After the first restore, the source's list has the older backup's lineage and what followed it. It lacks the time between the backups, so the newer one
looks like a copy that has gone its own way (`continues`, in `internal/meta/control/unlisted.go`), and the list ends none of its pins.

Open.
