# A late large store gives a rule's room away

Found by the tester of the fixes to pins. Script: `e2e/bugs/keep/late-large-store-gives-a-rules-room-away.sh`.

After a restart of a site with unequal stores, the largest comes up seconds late. An older rule that had outgrown its room now has a newer rule's, which stays unfit and can be evicted.

**The promise.** No rule takes the room that another has, and kept files aren't evicted.

**The cause.** `fleet.measure` counts an unheard store as the mean of the others. `fitLocked` takes that for shrunken stores and drops the newer rule's whole promise. The older rule then grows into it, and keeps it when the store is back.

Open.
