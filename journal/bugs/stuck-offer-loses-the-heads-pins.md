# A stuck offer loses the head's pins

**Found by** the tester of the core. Script: `e2e/bugs/source/stuck-offer-loses-the-heads-pins.sh`.

A full catalog disk kept the next snapshot on offer. The head's pins were never evacuated, and lost their changed files when the site pruned it.

**Cause.** [The head's evacuation](pruned-head-loses-a-live-pins-files.md) waited for any offer, however old.

**Fix.** The source decides, and lets an offer put it off only from 50% to 60% of `kept_for`.

**Tests.** `TestPinsLeaveASnapshotWellBeforeTheSiteDeletesIt` for the source's part. Only the script shows the destination's.

**Cost.** After a long outage some unopened files cross until the offer has been applied.
