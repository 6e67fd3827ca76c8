# A rotation on FUSE loses a pinned copy

**Found by** the tester of the source. Script: `e2e/bugs/source/rotation-on-fuse-loses-a-pinned-copy.sh`.

Seen through a FUSE client, a pinned `hourly.0` that became `hourly.1` counted as deleted.

**Cause.** A directory with no birth time or handle wasn't looked for under other names, since its inode number may be reused.

**Fix.** A copy is looked for all the same, and must have the seal under which it was adopted.

**Test.** `TestACopyWithoutAnIdentityIsFollowedByItsSeal`.
