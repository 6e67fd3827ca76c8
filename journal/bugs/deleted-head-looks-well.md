# The head's hold is deleted, and `status` says that all is well

**Found by** a tester of the operator's tools, who followed the row "All holds are deleted", whose remedy is "Nothing". Until the next interval every new job was pinned to the deleted snapshot, and got `EIO`
for each cold file. Between jobs `status` had no problem, a minute after the deletion. `farsnap snapshot` ends it.

**Promise.** `status` names whatever is wrong, and the loss of all holds needs no operator. The row's cost doesn't mention that new jobs fail.

**Cause.** `unheldLocked` (`internal/source/rescue.go:126`) looks only at the holds that pins need, and not at the head's. Nothing starts a round when the newest hold has gone.

d25255d has it too. Script: `e2e/bugs/operator/deleted-head-looks-well.sh`.

**Fix.** The loss of the newest hold starts a round at once, and `status` names a head that isn't held until the next replaces it. Test: `TestADeletedHeadIsReportedAndReplacedAtOnce`.
