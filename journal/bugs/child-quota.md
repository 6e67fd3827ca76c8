# Holds filled a child's quota

**Found by** a tester of the ZFS driver. A child had a quota of 100 MiB and one file of 15 MB, which was replaced under six pins. Its users could no longer write, nothing was evacuated, and `status` said that all was well.

**Cause.** The budget and the warning went by the top dataset's free space alone.

**Fix.** The driver also gives the holds' cost and the free space under each child's quota. By default, holds may take half of the room under each, and the oldest pins are evacuated past that; `status` names the child.
Only pins whose release would free something there count. A fixed `hold_budget` still decides alone what is evacuated, and `free_floor` is still of the top, since a small quota would otherwise break every hold.

**Test.** `TestHoldsThatFillAQuotaAreEvacuated`, `TestAChildsQuotaIsMeasured`, and `e2e/bugs/zfs/child-quota.sh`.
