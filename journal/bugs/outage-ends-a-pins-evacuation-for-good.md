# An outage ends a pin's evacuation for good

**Found by** the tester of the core. Script: `e2e/bugs/source/outage-ends-a-pins-evacuation-for-good.sh`.

An outage outlasted `kept_for`, and the site pruned a pin's snapshot. Its file was still in later ones, but changed long after the outage, and was then lost.

**Cause.** The pruning counted as `holds break`, after which a pin is never moved again.

**Fix.** A snapshot that goes after half of its time isn't recorded as broken. So its pins get a rescue, as they already did if the source was down at the pruning.

**Test.** `TestPinsAreRescuedAfterTheSitesTimelyPruning`.
