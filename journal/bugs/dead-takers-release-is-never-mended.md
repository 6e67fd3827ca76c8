# A dead taker's release is never mended

Found by the tester of the fixes for source machines. A release behind `ssh` outlived its taker, and unheld a pinned copy after a rotation.

**Cause.** The first fix held one name again, once, when a mark had ended. That missed a dead machine, a second rotation, a failed `hold` and work that outlived a restart.

**Fix.** While any mark from outside the reign exists, and for an hour after its end, the taker renews all of its holds: at once after each change, and then at growing intervals of up to a minute.

**Test.** `TestALateReleaseCountsForLongAfterItsEnd`, and the script.

**Cost.** `hold` runs on each held snapshot about 80 times after such a release. A site that prunes between the release and the next renewal still costs the pin its files.
