# A hung store loses an expiring pin

**Found by** the tester of the stores' fixes. Beside a silent store, the [first copy](down-store-loses-an-expiring-pin.md) of a pin got to 24 of 120 MiB before its snapshot was pruned.

**Cause.** Each batch waited 20 s for that store.

**Fix.** A first copy passes over the stores that answer no pings, as marks do.

**Tests.** `TestAFirstCopyDoesNotWaitForASilentStore`, and the script.

**Cost.** None.
