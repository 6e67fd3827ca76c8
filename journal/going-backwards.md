# One guard against publishing an older snapshot

*How the `directory` driver dates a match is replaced by [publishing](publishing.md).*

Found by a tester of the source's answers and by a tester of ZFS. Scripts: `source-answers/new-pattern-goes-backwards.sh`, `late-copy-goes-backwards.sh`, and `zfs/follow-goes-backwards.sh`.

Each driver remembered in its own way what it had adopted, and forgot at a new pattern, a new driver or the loss of its holds. Now each says how old a snapshot is, and
the source alone keeps the age of the last that it published, in `published.json`. Without that file it asks the driver about the hold, or takes the catalog's time.

Times alone would stop replication when the clock steps back. So a snapshot of the live tree always passes, and two of one file system are compared by transaction. Dates in
names can only show a copy to be older. `snapshot --allow-older` is the operator's word, for one round. The btrfs driver's own mark is no longer used.

Tests: `TestAnOlderSnapshotTakesTheOperatorsWord`, `TestAgeBefore`, `TestFollowChooses`. Cost: after a move to the `directory` driver, nothing is adopted until the tree is written to.
