# The source took any failed read for a lost block

Found by a tester of the source's holds. Script: `source-holds/emfile-gives-eio.sh`.

With the source out of descriptors for 3 s, a cold read got `EIO`. The link had two answers for a failed read, "gone" and "the disk failed", and both end a
job's read. An unmount, a lease and a passing `EIO` did the same, and "gone" also moved evacuated pins without their blocks.

The link now answers only on proof. Any other failure postpones the request for 250 ms. Waiting inside the read, as recoveries did, would have been less code,
but 512 such reads take every slot, and one hold would stop the rest. `EIO`, `EBADMSG` and `EUCLEAN` become a job's error once they have lasted 10 s, and the
hold itself has been seen since. Only a success ends such a run: my first version also ended it after a gap of 10 s, so a disk that is slow to fail would have been tried for ever.
A hold that can't be seen stays listed, with its doubt, and isn't asked for files, since it might hang. `status` names both kinds
of wait. "Gone" goes only to the stores of a destination that is in step, so a wrong or half-recovered source can't end an evacuation.

Tests: `TestReadsInDoubtWaitAndHoldUpNoOthers`, `TestNothingIsGoneForADestinationWhoseNeedsAreUnknown`, `TestAPassingErrorAtTheSourceOnlyDelaysReads`,
`TestAHoldOutOfSightStopsOnlyItsOwnReads`, `TestOnlyDamageThatLastsInASnapshotInSightIsAnError`.

Cost: the first read of a bad sector takes 10 to 12 s to fail. After a restart of the source, a read of a file that really is gone waits until a catalog node has called.
