# A leap passes a late worker's mark

This is a guard. An attempt at [unrecorded-number-names-a-second-tree](unrecorded-number-names-a-second-tree.md) made snapshot numbers leap after a restore, and a worker that came back late then took an older tree for a newer.

The attempt was dropped. `e2e/bugs/pins/leap-passes-a-late-workers-mark.sh` shows the harm, should anyone try it again.
