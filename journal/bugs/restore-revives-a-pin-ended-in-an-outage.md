# A restore revives a pin that was ended in an outage

The script now holds. [Claims](../claims.md) has the rule that replaced this entry's conclusion, and what is left.

**Found by** a tester of restores, from a lead in [restore-of-all-nodes-revives-an-ended-pin](restore-of-all-nodes-revives-an-ended-pin.md). Script: `e2e/bugs/operator/restore-revives-a-pin-ended-in-an-outage.sh`.

A named pin is ended while the source is down. All nodes, with both roles, are restored from a backup before they reach it again. The pin is then live, and `farsnap pin NAME` gives snapshot 1 after a job has seen 2,
against B2, TREE4 and PIN3. Its files read correctly, since the source still holds them.

**Cause.** `unpin` is confirmed once most stores have it, and their copies went with the restore. The source's list still has the pin, so `dropUnlisted` (`internal/meta/control/unlisted.go`) keeps it.
To wait for the source instead would stop `unpin` in every outage.

Open.
