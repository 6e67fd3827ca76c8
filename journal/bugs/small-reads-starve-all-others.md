# Small reads starved all others at the disk

The tester under stress found it. Beside 1,600 readers of small files on a slow disk, another user's job got no byte in a minute.

**Cause.** Other reads started only while under 512 ran, and express reads took every slot up to 1,024.

**Fix.** The limit of 512 counts only the others. So an express read passes one only while those have their half.

**Test.** `TestSmallReadsLeaveOthersTheirTurnAtTheDisk`.

**Cost.** Nothing.
