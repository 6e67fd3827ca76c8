# A pin was evacuated onto a broken hold

Found by a tester of the stores. Script: `e2e/bugs/stores/evacuation-onto-broken-hold.sh`.

In an outage the operator broke the head's hold, which no job pinned. When the link came back, a pin on an older, intact hold was moved onto it, and all 20 of its files gave `EIO`.

**Cause.** A move kept only what the next snapshot lacked, and nobody asked the source whether it still had that snapshot.

**Fix.** The source lists the holds that it has seen whole. `secure` (`meta/evacuate/evacuate.go`) asks it afresh after the stores have kept everything, and ends the move only onto one of
those. No word is doubt: the move waits for a minute, then fails and is tried again. No move begins onto a head that is listed as broken.

**Cost.** One more call to the source for each move, which can take half a second. No move ends while the source runs an earlier release.

**Shown by** `evacuate.TestAMoveEndsOnlyOntoAHoldThatTheSourceHasJustSeen`, `replica.TestWhichPinsAreEvacuated`.
