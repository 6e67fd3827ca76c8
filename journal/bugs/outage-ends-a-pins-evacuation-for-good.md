# An outage ends a pin's evacuation for good

**Found by** the tester of the core. Script: `e2e/bugs/source/outage-ends-a-pins-evacuation-for-good.sh`.

An outage outlasted `kept_for`, and the site pruned a pin's snapshot. Its file was still in later ones, but changed long after the outage, and was then lost.

**Cause.** The pruning counted as `holds break`, after which a pin is never moved again.

**What failed.** A snapshot that went after half of its time wasn't recorded as broken, so its pins got a rescue. The script held, but that caused
[a loss in plain use](pruned-large-pin-takes-a-small-ones-room.md), and was undone.

**Open.** Left to try: a rescue that doesn't fit gives back what it fetched from snapshots that are still held.
