# `status` advises a takeover while the reserves give the trees back

**Found by** a tester of the reserves. Script: `e2e/bugs/pins/status-advises-a-takeover-during-a-loan.sh`.

A `directory` source with no copy of its catalog loses `source.dir`, and the catalog nodes lose their catalogs but keep the head and the pins.
Until a reserve has given a tree back, `status` and the source's log say that replication has stopped, and to run `takeover`. For a small tree that is under a second.
If the operator does so in that time, a live pin's cold reads give `EIO`. It showed in three runs of three. Left alone, the site recovers and the pin reads.

**Promise.** `status` names what is wrong, with a remedy (OPS1). A live pin outlasts the loss of all catalog nodes (PIN1).

**Cause.** `answerLocked` in `internal/source/sync.go` finds no snapshot in common, since it goes by the leader's catalog and not by the reserves' trees.
By the code, `noteTakeOverLocked` then counts the pin's hold as another source's, and so as broken.

**Fix.** While a site is borrowing trees that the source owns, `status` says that, and `takeover` is refused. That ends when the loan does, or when the reserve keeps failing.

**Test.** `TestNoTakeoverIsAdvisedOrMadeWhileReservesGiveTheTreesBack`.
