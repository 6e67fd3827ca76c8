# An upgrade loses a copy behind a link

**Found by** the tester of the source's fixes. Script: `e2e/bugs/source/upgrade-loses-a-copy-behind-a-link.sh`. It is what remained of [link-in-follow-loses-a-rotated-copy](link-in-follow-loses-a-rotated-copy.md).

**Cause.** ca881442's wrong record was mended only if the copy was still at its path. A rotation during the upgrade left it unsought.

**Fix.** The search disregards a mount that is above the pattern's folder.

**Test.** The script.
