# With a store down, a pin that didn't fit stopped all evacuation

Found by a tester of the core. Script: `e2e/bugs/stores/down-store-stops-all-evacuation.sh`.

Another user's 2 MiB weren't evacuated in 90 s, and `status` said nothing of room.

**Cause.** A silent store was blamed before the lack of room, the wait for it had no limit, and [the round waited too](odd-file-stops-evacuation.md).

**Fix.** When the stores that answer lack room, a move waits 10 s for the silent one. It then fails, names both causes, and [gives up its labels](failed-evacuation-keeps-the-share.md).

**Shown by** `store.TestAMoveWithoutRoomFailsThoughAStoreIsDown`.
