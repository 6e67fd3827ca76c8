# `--afresh` ended the pin of a job that was cut off

Found by the tester of suspected bugs. Script: `e2e/bugs/pins/afresh-ends-a-cut-off-jobs-pin.sh`.

After a restore, a job's script repeated `pin --afresh` while one of its workers was cut off. The job then had two trees.

**The cause.** `--afresh` ended an unclaimed pin unless an agent had spoken for it. So silence passed for proof that no job had it.

**The fix.** It ends no pin. The refusal names `--claim` and `unpin`. The agent's trial of the subtree, which guarded that end, is deleted too. A pin that was made after the backup is unknown to the site, so there `--afresh` is the only word that it can have, and the manual now says so.

**The test.** `TestAfterARestoreOfEverythingAPinMustBeClaimed`.

**The cost.** Starting such a name anew takes two commands.
