# A loss from the future unclaimed the pins at each restart

Found by reading the code. It has no script, since it needs the clock put back.

After a restore of everything that also put the clock back, each later blackout made all named pins unclaimed again.

**The cause.** [An amnesia accounts only for earlier revisions](blackout-after-a-restore-unclaims-pins.md), and the lost one lay ahead.

**The fix.** Revisions leap past one that the source or an agent remembers before it is judged, as they do past a store's copy.

**The test.** `TestALossFromTheFutureBeginsOnlyOneAmnesia`.

**The cost.** An agent that calls late with a still later revision begins one more amnesia.
