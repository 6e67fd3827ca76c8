# A long directory name moved a ZFS child to a path that no longer existed

**Found by** a tester of the ZFS driver. A user renamed a private directory above a child's mount point to 21 Chinese characters. The view had the child under the old path, in made-up directories that anybody could enter.

**Cause.** A tag had room for 179 bytes of path, so the survey ignored a longer mount and fell back on the `mountpoint` property.

**Fix.** A path is now cut into as many tags as it needs. ZFS takes several tags for one snapshot in one transaction if the request's list isn't marked as having unique names.
A user could still make the tags unbounded, so at 2,048 bytes the directory on the way is shown as unreadable, and `status` names the child. That stops no snapshot and opens nothing.

**Test.** `TestAChildStaysUnderALongName`, `TestTheLongestPathFitsItsTags`, and `e2e/bugs/zfs/mv-misplaces-child.sh`.
