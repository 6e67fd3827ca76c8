# A late release ends the next taker's hold

**Promise.** After a handover the old taker releases nothing that a pin needs, even if it was only paused.

**Cause.** The token bars the snapshot whose release is under way, but the site's command goes by name. Where names rotate, the next taker held a new snapshot of that name, and the stalled command released it.

**Fix.** A release leaves a mark, with the name and its machine, beside the reigns' folders. No other machine holds that name while the mark is there, and `snapshot` says which machine it waits for.
The mark goes when the command ends, when its machine next runs as a reader, or with `farsnap machines remove`. Barring the name in the token would have stopped a fixed name for good, since a deposed taker can't change the token.

**Two gaps, closed later.** On a disk too full for an empty file, the release went on without a mark. Each reign now has a spare file, which it renames (`TestANameIsOccupiedOnAFullDiskToo`).
A command that outlived a killed and restarted farsnap lost its mark. A shell now leads its process group, and kills that when farsnap dies (`TestACommandDiesWithItsSource`). A lock that the command inherits would have had to be checked in three places.

The marks have since [replaced the bars](late-release-ends-a-rotated-hold.md).
