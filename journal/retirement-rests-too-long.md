# A retirement outlasted the checker's two minutes

**Found by** CI, once in five runs of `lab check` with seed 1, at a load average near 150. A store was retired just after a restore, while ended pins' evacuated data still filled the others' share.
It said that they lacked room, which was true for 45 s. In the 67 s after that it didn't finish.

**The likely cause.** After each pass a store rested as long as the pass had taken, up to a minute, also while it was retiring. Its log has only the first failure, so that isn't proved.

**Fix.** A retiring store tries again at its next tick. That costs more reading while a retirement can't end. `TestEveryPromiseHoldsThroughFaults` showed it, and no test forces it.
