# A renamed mount leaves errors at its old path

**Found by** the tester of the source's fixes. Script: `e2e/bugs/source/renamed-mount-leaves-errors-at-its-old-path.sh`.

A folder with a nested mount was renamed, and a plain one took its name. Its files gave `EIO` in each later snapshot. This came with the fix of [mount-between-adoptions-shows-an-empty-directory](mount-between-adoptions-shows-an-empty-directory.md).

**Cause.** The mounts' paths were read only when the kernel reported a change of the table, which a rename isn't.

**Fix.** They are also read every second.

**Test.** `TestAMountIsFollowedThroughARename`. Other programs' mounts can hide the bug from that, but not from the script.
