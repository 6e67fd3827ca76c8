# A loss of state restarts kept_for

**Found by** the tester of the source. Script: `e2e/bugs/source/lost-state-restarts-kept-for.sh`.

After `source.dir` was lost, no evacuation and no warning came before the site pruned a pinned snapshot.

**Cause.** The walk that makes a manifest again overwrote the time at which the snapshot was made.

**Fix.** It keeps the recorded time.

**Test.** `TestALossOfStateGivesNoSnapshotMoreTime`.
