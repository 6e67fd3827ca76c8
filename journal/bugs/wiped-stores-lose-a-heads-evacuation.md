# Wiped stores lose a head's evacuation

**Found by** the tester of the source's fixes.

After all stores were wiped, a pin's files weren't fetched again though its head was still there. It got `EIO` once the site pruned.

**Cause.** A whole move was made once in a leader's term, and the stores' audit covers only pins that have left their snapshots.

**Fix.** The move is repeated after 20 times as long as it took, and at least 15 s. Repeating it only when the list of stores changes was tried first, and the test still failed.

**Test.** `TestPinsOnAHeadOutliveItsPruning`.

**Cost.** While a head is past half of `kept_for`, the stores check its pins' blocks again and again.
