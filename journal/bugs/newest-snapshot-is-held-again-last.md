# The newest snapshot is held again last

**Found by** `e2e/record`, with `-seed 107 -all -driver directory -readers 2`. It is open, and has no script. The taker lost `source.dir` while it held 18 snapshots, soon after a handover.
17 cold reads then waited over 20 s that no fault explains, and all of those looked at were of the head. Every answer was right, and `status` said why they waited.

**Cause.** `rehold` in `internal/source/rehold.go` walks the snapshots in the history's order, so the one that new jobs get comes last. That took 31 s here, and takes as many walks of the tree as there are holds.
The readers should have served the head meanwhile, but said that they lacked it. It was only seconds old when the taker died. They also stop copying the taker's state at the first record that it has lost.

**Not fixed.** Going newest first is one line. But the driver's `regain` sets `Last` and `Found` as it goes, and twins share a hold, so the order may matter. That needs the scripts of `source-holds` and `drivers`, and a review.
