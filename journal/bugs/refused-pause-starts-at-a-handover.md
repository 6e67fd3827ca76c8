# A refused pause starts at a handover

Found by the tester of the source's machines. `pause` failed while `catalog_copy` hung, and snapshots then went on. After a later handover the source was paused.

**Promise.** A command that fails changes nothing, and a handover keeps the state that the source reported.

**Cause.** `pauseState.set` saves the record in `source.dir` before `bequeath` fails, and leaves it. Readers copy it, and it counts where the reign has no record.

**Test.** `e2e/bugs/machines/refused-pause-starts-at-a-handover.sh`.

Open.
