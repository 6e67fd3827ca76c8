# A hung disk under `catalog_copy` hides a restore

**Found by** the fixer of [the stall that it caused](hung-catalog-copy-stops-a-rebooted-source.md). `source.dir` and the catalog node were restored, the only store was wiped, and reads of the copy hung.
A new job got snapshot 1, after 3 had been shown, against B2.

**Cause.** After 20 s the source started without its highest number, and the site took that for agreement.

**Fix.** The source [guesses the number](restore-is-missed-without-a-place-for-a-copy.md) until the copy answers, and the site goes by its latest word.

**Cost.** New jobs at such a site wait until that disk answers.

**Test.** `e2e/bugs/pins/hung-catalog-copy-hides-a-restore.sh`.
