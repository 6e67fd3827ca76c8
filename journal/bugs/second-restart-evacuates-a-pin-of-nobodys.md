# A second restart after a restore evacuates a pin that is nobody's

**Found by** a tester, from a lead in [restore-evacuates-a-pin-of-nobodys](restore-evacuates-a-pin-of-nobodys.md). Script: `e2e/bugs/operator/second-restart-evacuates-a-pin-of-nobodys.sh`.

The catalog node is restored from a backup whose head the source has released, and restarts once more before the source answers it. The site's own `restart-…` pin is then evacuated.
Overwritten files cross the link unopened (20 MB of 20 MB), `status` says that a pin has lost files, and `verify` exits with 3, against B9, OPS1 and OPS8. No job is hurt.

**Cause.** `superseded` (`internal/meta/control/doubt.go`) knew such a pin by an id that has the time of this founding. After another restart the id is an earlier founding's.

**Fix.** It takes the pin of any founding that hasn't moved. Such a pin may have been evacuated after the backup, which is why it had been left out. Ending it loses nothing even so:
for a pin lifetime after a restore the list of pins isn't complete, so the stores free no block of a missing pin (`pinSet.need`), and the source releases no hold. No cost is known.

**Test.** `control.TestTheSitesOwnPinIsNotEvacuatedAfterASecondRestart`, which failed without the fix.
