# A copy made after a restore lost its evacuated files

Found by the tester of pins. Script: `e2e/bugs/pins/like-after-a-restore-frees-evacuated-files.sh`.

The catalog node was restored from just before a pin's evacuation. The pin was copied with `--like` and ended, and the stores freed the copy's files.

**The cause.** A copy inherited only if its model looked evacuated, or a restore had been shown. The witnesses have no holds, so this restore showed nothing.

**The fix.** A copy also inherits from any model that is older than the last start of all catalog nodes.

**The test.** `TestACopyInheritsFromAModelWhoseEvacuationMayBeLost`.

**The cost.** Such models count towards the limit of 16 in a chain of copies.
