# The holds were lost when their default directory changed

Found by a tester of the operator's tools. Script: `operator/moved-subvolume-loses-holds.sh`.

The snapshots directory is picked from the subvolume's path, so a rename or a new mount gave an empty one, and the holds counted as deleted. The driver now records its
directories in `source.dir`, by file handle, and so finds them wherever they have moved, even outside the mount. New holds go where the config says. A read-only
snapshot can't be renamed into another directory, so an earlier one stays in use until it is empty.

Test: `TestHoldsOutlastAMoveOfTheSubvolume`. The record is made at a start, so a move at the very upgrade isn't followed.
