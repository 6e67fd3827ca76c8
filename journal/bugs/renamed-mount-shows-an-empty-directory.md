# A renamed mount shows an empty directory

**Found by** the tester of the source's fixes. Script: `e2e/bugs/source/renamed-mount-shows-an-empty-directory.sh`.

A folder with a new mount was renamed into place before the site's snapshot, and the mount went before the adoption. Jobs saw it as empty.

It has the cause, the fix and the test of [renamed-mount-leaves-errors-at-its-old-path](renamed-mount-leaves-errors-at-its-old-path.md). A mount that goes within a second of such a rename is still [unseen](unseen-mount-shows-an-empty-directory.md).
