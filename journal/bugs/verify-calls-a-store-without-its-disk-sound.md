# `verify` calls a store without its disk sound

**Found by** the tester of the operator's tools. It exited with 0, though an unmounted disk had damaged blocks.

**Cause.** It walked only the disks in use.

**Fix.** It still checks those, and then calls the store `unchecked`. See [unseen disks](../unseen-disks.md).

**Tests.** `TestAReturnedDiskIsCopiedAndOnlyThenVerified`, and the script.

**Cost.** None.
