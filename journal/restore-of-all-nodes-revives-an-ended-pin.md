# A restore of all nodes revives an ended pin

**Found by** a tester of the operator's tools. Script: `e2e/bugs/operator/restore-of-all-nodes-revives-an-ended-pin.sh`.

Three nodes with both roles, as `init` proposes, are restored from a `tar` backup. The source is intact and the link is up. A pin that was ended since the backup is live again, on a released snapshot.
`farsnap pin NAME` then gives snapshot 1 after a job has seen 2, and its changed files can't be read, against B2, TREE4 and PIN3. The site also evacuates that pin.

**Cause.** The fix of [ended-pin-returns](ended-pin-returns.md) needs a store that has kept its disk. The source's list of pins only closes lost names (`closeLostName`, in `internal/meta/control/handback.go`).
It ends no restored pin that it lacks, though it is newer than the backup.

Open.
