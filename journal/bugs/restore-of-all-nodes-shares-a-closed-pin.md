# A restore of all nodes shares a closed pin again

The source's list of names has since been replaced by [claims](../claims.md).

**Found by** a tester of restores. Script: `e2e/bugs/operator/restore-of-all-nodes-shares-a-closed-pin.sh`.

A shared pin is closed with `pin --share=false`. Three nodes with both roles are then restored from an earlier backup, with the source intact and the link up.
Another user joins the pin, and reads a file that a later `chmod` had closed, against PIN7 and SEC9.

**Cause.** The fix of [unshared-pin-opens-again](unshared-pin-opens-again.md) needs a store that has kept its disk. The source's list is later than the backup,
but its claims (`Pin.NameClaim`) don't say whether a pin is shared, so `Hear` (`internal/meta/control/restore.go`) leaves the backup's sharing.

**Fix.** The list now has the revision at which each pin was closed (`PinMark.closed`). A shared pin whose last change is older becomes private, as on a store's word. The list never opens a pin.
A change that [the source never heard of](restore-revives-a-pin-ended-in-an-outage.md) is still undone.

**Test.** `control.TestTheSourcesListClosesAPinThatARestoreShared`.

**Cost.** About 50 bytes in each `Sync` for each pin that was closed.
