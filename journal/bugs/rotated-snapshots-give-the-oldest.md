# Rotating names kept jobs three snapshots behind

Found by a tester of the source's answers. Each rename made a snapshot look new, and all btrfs tops share a birth time, so `hourly.3` ranked first and the rest were marked as seen.

A renamed snapshot is now known by its identity, and btrfs snapshots rank by their own time. Where only numbers tell new matches apart, both ends are walked. A match that proves older no longer hides the next.

Test: `directory.TestRotatedSnapshotsAreFollowed`.

Script: `e2e/bugs/source-answers/rotated-snapshots-give-the-oldest.sh`.
