# A lost second place hid a restore

**Found by** the fixer of restores, while [trying to keep numbers from being given twice](unrecorded-number-names-a-second-tree.md). Script: `e2e/bugs/pins/lost-place-hides-a-restore.sh`, also with `LOST=both`.

A `directory` source loses its second place. The catalog node is restored, the store wiped, and `source.dir` restored or lost. While the source walked the newest copy, a job got version 1 after 3.

**Cause.** A source whose ledger may be old vouches for no head until it has looked at the site's copies. But it did so only if its second place had a number, and a new place has none.

**Fix.** That condition is deleted.

**Test.** `TestASourceThatRecallsNoNumberVouchesForNoHeadUntilItHasLooked`, and the script.

**Cost.** After that disaster, new jobs wait for one adoption, as they did with a place that had failed.
