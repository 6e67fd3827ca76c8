# A second restart after a restore evacuates a pin that is nobody's

**Found by** a tester, from a lead in [restore-evacuates-a-pin-of-nobodys](restore-evacuates-a-pin-of-nobodys.md). Script: `e2e/bugs/operator/second-restart-evacuates-a-pin-of-nobodys.sh`.

The catalog node is restored from a backup whose head the source has released, and restarts once more before the source answers it. The site's own `restart-…` pin is then evacuated.
Overwritten files cross the link unopened (20 MB of 20 MB), `status` says that a pin has lost files, and `verify` exits with 3, against B9, OPS1 and OPS8. No job is hurt.

**Cause.** `superseded` (`internal/meta/control/doubt.go`) knows such a pin by an id that has the time of this founding. After another restart the id is an earlier founding's.

Open.
