# Lost state ends a pause

**Found by** the tester of the source's fixes. Script: `e2e/bugs/source/lost-state-ends-a-pause.sh`.

A single source was paused, and lost `source.dir`. It then published the tree that the operator had meant to keep from jobs.

**Cause.** Only `source.dir` had the pause.

**Fix.** The second place has a copy, which counts while `source.dir` has no record. If that place is out of sight at such a start, the pause returns only once it is back.

**Test.** `TestAPauseOutlastsSourceDir`, which also has the frozen file.
