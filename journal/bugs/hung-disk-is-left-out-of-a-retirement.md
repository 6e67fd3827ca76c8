# A hung disk is left out of a retirement

**Found by** the tester of the stores. A disk woke during a pass, and the store left without its blocks.

**Cause.** The walk left the disk out, and the store looked for such disks only afterwards.

**Fix.** The walk itself fails. See [unseen disks](../unseen-disks.md).

**Tests.** `TestAReturnedDiskIsCopiedAndOnlyThenVerified`, and the script.

**Cost.** None.
