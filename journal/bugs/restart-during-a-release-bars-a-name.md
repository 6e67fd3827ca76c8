# A restart during a release bars a name

Found by the tester of the source. Every later btrfs snapshot of that name was refused.

**Cause.** The bar went by marks that such snapshots share, and ended only when six more pushed it out.

**Fix.** Bars are gone. [A mark](late-release-ends-a-rotated-hold.md) ends when its machine starts again.

**Test.** `TestANameStaysOccupiedUntilItsMachineIsKnownToHaveFinished`.
