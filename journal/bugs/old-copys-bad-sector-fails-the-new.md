# An old copy's bad sector fails the new one

**Found by** a tester of the core. Script: `e2e/bugs/source-answers/old-copys-bad-sector-fails-the-new.sh`.

A sector of a pinned plain copy went bad. A job on a newer copy got `EIO` for that file, though its own copy was sound.

**The promise.** A bad sector fails a read only where the source's own readers get that error too ([failures](../../docs/failures.md#when-a-call-fails)).

**Cause.** `openAmong` in `internal/source/resolve.go` takes the oldest hold in which the version opens. After a read error it takes the same one again. Snapshots share their sectors, but copies don't.

**Fix.** After a disk's error, the next opening of that file begins with the next hold (`inTurn` in `internal/source/damage.go`). The error is final only if it lasts through those turns.

**Test.** `node.TestAReadThatFailsInOneHoldTriesTheNext`.
