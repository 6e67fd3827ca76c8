# A reinstalled store forgets its disks

**Found by** the tester of the stores' fixes. After `node.dir` was lost, it never got `disks.json` again.

**Cause.** The record was [taken from the disks' copies](unmounted-node-dir-is-written-below.md), so no disk changed it, and nothing saved it.

**Fix.** It is saved at once. The check for disks that `dirs` leaves out uses the copies too.

**Tests.** `TestALostRecordOfTheDisksIsMadeAgainFromTheirCopies`, and the script.

**Cost.** None.
