# A rotated mount is published as the newest

**Found by** the tester of the source's fixes. Script: `e2e/bugs/source/rotated-mount-is-published-as-the-newest.sh`.

Publishing an unchanged block snapshot again after its mount point has rotated makes it the newest, and new jobs go back.

**Promise.** Publishing an unchanged one again does nothing (`docs/drivers.md`), and no job sees an older snapshot after a newer one.

**Cause.** `mountSealPath` in `internal/source/driver/directory/seal.go` goes by name, and `publishAt` does not look for its fingerprint among the other seals of mounts.

**Fix.** A mount's seal has a copy that outlasts the next use of its name. A mount that matches an earlier seal gets that one's place in the order.

**Test.** `TestARotatedMountKeepsItsPlace`.
