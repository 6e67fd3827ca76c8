# A pin that was once handed back returns after a restore

The script now holds. [Claims](../claims.md) has the rule that replaced this entry's conclusion, and what is left.

**Found by** a tester of the last changes. Script: `e2e/bugs/pins/handed-back-pin-returns-after-a-restore.sh`.

An agent handed a pin back after a restore of all catalog nodes and stores. After another backup the pin was ended, and a job saw snapshot 3. After a restore of that backup, `farsnap pin NAME` gave snapshot 1.
It is a remainder of [restore-of-all-nodes-revives-an-ended-pin](restore-of-all-nodes-revives-an-ended-pin.md), which lists the others.

**The promise.** A named pin that has ended since the backup stays ended, if the source had heard of that ([failures](../../docs/failures.md)).

**Cause**, by reading. `dropUnlisted` in `internal/meta/control/unlisted.go` spares a pin that is marked as handed back. That mark stays on the pin, and so goes into later backups.

Open.
