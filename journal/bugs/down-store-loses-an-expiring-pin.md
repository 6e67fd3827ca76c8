# A store that is down loses an expiring pin

**Found by** the tester of the core. One of two stores was down for the second half of `kept_for`. The site pruned the snapshot, and the pin's file gave `EIO`.

**Cause.** The move waited for the second copy of its first batch, so the rest never crossed.

**Fix.** While a move waits for a store, and its hold is expiring or gone, the other stores keep one copy of all its files. The move still ends only with two.

**Tests.** `TestAnExpiringPinGetsOneCopyWhileItWaitsForTheSecond`, `TestAFirstCopyNeedsNoSecondMachine`, and the script.

**Cost.** A waiting move asks the source every 5 s. If the store stays down until the snapshot that the pin is moving to is pruned too, files that have changed since that one are still lost.
Going on to a later one would give up a hold for a single copy.
