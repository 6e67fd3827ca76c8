# A `chmod` removed a snapshot's pipe

- **Found by** the tester of clients and connectors.
- **How it showed.** The next job lacked it.
- **Cause.** Each pipe or socket in the layer counted as a removal of its path.
- **Fix.** One in the place of the snapshot's own is no change, unless the view doesn't answer.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/chmod-removes-a-snapshots-pipe.sh`.
- **Cost.** Its new mode isn't kept.
