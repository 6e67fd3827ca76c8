# A late destination's pinned tree was never recovered

Found by a tester of the source's holds. Script: `source-holds/late-site-loses-its-pin.sh`.

After a loss of `source.dir`, a destination that called late with the right head counted as in step, though its pin was on a tree that only it had. The source asked
for a catalog only if such a tree was held, and the `directory` driver had forgotten its holds.

It now asks whenever a pin shows or holds a tree that the source lacks, unless the source itself reclaimed that. Each reply also carries the list of destinations,
and each call brings it back, so a source that has lost the list still waits for the others. A store hears "gone" only once its own destination is in step.

Tests: `TestALateDestinationsPinIsHeldAgain`, `TestAPinnedTreeThatOnlyTheDestinationHasIsRecovered`.
