# A stale witness hid a restore of the catalog node

Found by the tester of suspected bugs. Script: `e2e/bugs/pins/stale-witness-hides-a-restore.sh`.

One witness was down from before a backup. The catalog node was restored from files, and the other witnesses wiped. A name got a second tree, and an ended pin returned.

**The cause.** One intact witness vouches while nothing shows a loss, so that a blackout which costs disks needs no operator. Only stores could show that their files were copies.

**The fix.** A catalog node records the identity of its etcd directory, as a store does of its copy. If the cluster was founded on a copy, a minority of witnesses vouches for nothing. A restore that writes over the same directory [needed more](stale-witness-hides-a-restore-in-place.md). One of disk images still reads as a blackout, byte for byte.

**The test.** `TestOneStaleWitnessDoesNotVouchForRestoredFiles`.

**The cost.** Moving the catalog nodes' files while most witnesses lose their disks needs claims.
