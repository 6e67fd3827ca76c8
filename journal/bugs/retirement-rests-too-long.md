# A retirement outlasted the checker's two minutes

**Found by** CI, once in five runs of `lab check` with seed 1, at a load average near 150. A store was retired just after a restore, while ended pins' evacuated data still filled the others' share.
It said that they lacked room, which was true for 45 s. In the 67 s after that it didn't finish. Its log has only the first failure, so it isn't known which of these held it up.

1. **Rests.** After each pass a store rested as long as the pass had taken, up to a minute. It did so while retiring, and a rest that had begun earlier also ran to its end.
2. **New evacuations took the room.** A label is kept whole or refused. While smaller evacuations took the share as fast as pins ended, the hand-over's never fitted.

**Fix.** A retiring store tries at every tick. While one is retiring and up, a store that has refused a copy of evacuated data saves that much of its share for it.

A copier also rested three times as long as each put, even one that spanned a pause. That was found by reading, and is now 3 s at most (`store.TestAPauseDuringACopyEarnsNoLongRest`).

**Tests.** `store.TestARetiringStoreTakesNoRest` and `store.TestNewEvacuationsLeaveAHandOverTheRoomThatIsFreed`. Each fails without its fix.

**Cost.** A retirement that can't end reads more, and new evacuations can't have the last label's worth of a store's share meanwhile, which is at most 256 MiB.

The same failure came again with these fixes in. [Its main cause was another](busy-heirs-hold-a-retirement.md).
