# A full disk under `source.dir` stops evacuation

Found by a tester of the operator's tools. Script: `e2e/bugs/source-holds/full-dir-stops-evacuation.sh`.

The disk fills, and a pin is made. The holds are over their budget, the link is up and the stores have room, but nothing is evacuated. `status` names the ledger, and still says
that the destination evacuates while the link is up. If `source.dir` shares its file system with the holds, evacuation is what would make room.

**The promise.** HOLD8 and HOLD9. `docs/failures.md` says that such a disk costs only new snapshots.

**The cause.** `hearLocked` (`internal/source/sync.go:236`) returns the error of the ledger's write, so each `Sync` fails once the pins differ from those on disk. Only a new offer needs
that write, but the reply also has what to evacuate and rescue, and which holds are whole. d25255d has the same code.

**The fix.** The call is answered. Only an offer that isn't on record, in the ledger or beside the holds, is left out.

Test: `node.TestPinsAreEvacuatedWhileTheLedgerCannotBeWritten`.
