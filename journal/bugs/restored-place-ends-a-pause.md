# A restored place ended a pause

**Found by** the tester of handovers and restores. Script: `e2e/bugs/source-machines/restored-place-ends-a-pause.sh`.

A source of several machines is paused. Only `source.catalog_copy` is restored, from a backup made after an earlier `resume`. The taker adopts snapshots again, though its `source.dir` had the pause.

**Cause.** `pauseState.inherit` lets the reign's record replace that of `source.dir`, and the records don't show which is later.

**Fix.** Each record has `decided`, which rises, and the later one counts. A record of an earlier release lacks it, and wins as before, since such a taker may have written it since.

**Test.** `TestAPauseOutlastsARestoreOfThePlace`.
