# An outage ends a pin's evacuation for good

**Found by** the tester of the core. Script: `e2e/bugs/source/outage-ends-a-pins-evacuation-for-good.sh`.

An outage outlasted `kept_for`, and the site pruned a pin's snapshot. Its file was still in later ones, but changed long after the outage, and was then lost.

**Cause.** The pruning counted as `holds break`, after which a pin is never moved again.

**What failed.** Rescuing such pins, with nothing else changed, caused [a loss in plain use](pruned-large-pin-takes-a-small-ones-room.md), and was undone.

**Fix.** The ledger lists the holds that the site deleted after half of their time. Their pins get a rescue, which [gives back its room](../room-for-evacuation.md) if it doesn't fit.

**Tests.** `TestPinsAreRescuedAfterTheSitesTimelyPruning`, `TestWhatAMoveKeepsWhenRoomIsShort`, and the script.

**Cost.** An optional field in the ledger.
