# A mount that has gone stays on record

**Found by** the tester of the source's fixes. The tree's last mount went while the source was stopped, and `mounts.json` went on listing it. By reading, a snapshot that was taken during any later stop then gave `EIO` at that path.

**Cause.** An empty log was never saved, and forgetting a mount didn't count as news.

**Fix.** Both are saved, and the source saves once more when it stops.

**Test.** `TestAMountThatWentDuringAStopIsForgotten`.
