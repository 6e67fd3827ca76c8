# A returned disk is never copied

**Found by** the tester of the stores. The blocks of a disk that was mounted late never got their second copies.

**Cause.** Its return made the others offer to this store, but not this store to them.

**Fix.** It starts a pass here too. See [unseen disks](../unseen-disks.md).

**Tests.** `TestAReturnedDiskIsCopiedAndOnlyThenVerified`, and the script.

**Cost.** One more comparison of digests after each doubt.
