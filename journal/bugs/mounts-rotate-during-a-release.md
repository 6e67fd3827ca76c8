# Mounts rotate during a release

**Found by** the tester of the operator's tools. Script: `e2e/bugs/source/mounts-rotate-during-a-release.sh`.

The site rotated its mounted snapshots while a `release` ran. That hit a job's snapshot, which was pruned, and the one that was meant stayed held.

**Cause.** The source held again only the snapshots that it saw under a new name. A mount is known only after a walk.

**Fix.** It makes that walk before and after the command. A hold that is still out of sight is marked, and held again once it is back.
If the snapshot to be released is itself unmounted just then, its hold at the site still leaks.

**Test.** `TestARotationOfMountsDuringAReleaseEndsNoOtherHold`.
