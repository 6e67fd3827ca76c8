# A snapshot just after a rename gives errors

**Found by** the tester of the source's fixes. It is what remained of [renamed-mount-leaves-errors-at-its-old-path](renamed-mount-leaves-errors-at-its-old-path.md).

A folder above a nested mount was renamed, a plain one took its name, and the site took a snapshot within a second. The plain one gave `EIO` in that snapshot.

**Cause.** The source notices such a rename at its next look, and until then the mount may have been at the old path.

**Fix.** That doubt ends if the new snapshot has the directory which the last had under that mount, as a mount point elsewhere.
For a mount that no earlier snapshot had, or that has gone by the adoption, nothing proves which came first, so that one snapshot still gives the error.

**Test.** `TestASnapshotJustAfterARenameHasNoGapAtTheOldPath`.
