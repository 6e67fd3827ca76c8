# A link in `follow` loses a rotated copy

**Found by** the tester of the operator's tools. Script: `e2e/bugs/source/link-in-follow-loses-a-rotated-copy.sh`.

The folder in `follow` was a symbolic link into a pool. After two rotations a pinned copy counted as deleted, and its job got `EIO`.

**Cause.** The first rotation recorded the real path. Which directories are a snapshot's own went by their depth in the pattern, so the pool's mount passed for the copy's, and such a snapshot isn't looked for.

**Fix.** A path is recorded as the pattern spells it. A copy that has moved out of that folder takes no mount above it for its own.

**Test.** `TestACopyIsFollowedThroughALinkAndOutOfItsFolder`.
