# A pruned head loses a live pin's files

**Found by** the tester of suspected bugs. Script: `e2e/bugs/source/pruned-head-loses-a-live-pins-files.sh`.

A site kept each copy for longer than `kept_for`, and deleted it once it had made the next. A live pin's changed file gave `EIO`.

**Cause.** Evacuation kept only what a later head lacks, so a pin on the head had none.

**Fix.** Once the head has had half of its time and no newer snapshot is on offer, the stores keep all that its pins reach (`meta/evacuate/whole.go`). That is a move with no next hold, so the stores' labels, shares and copies apply as they are.
A new head ends it, so that what has changed comes first. Refusing pins on an old head would have spared none that began earlier.

**Test.** `TestPinsOnAHeadOutliveItsPruning`.

**Cost.** Unopened files cross the link when the site's snapshots are further apart than half of `kept_for`. A pin that doesn't fit is still at risk, and `status` says so. One that is larger than all stores together isn't begun.
The audit after a restore of stores doesn't look for these blocks.
