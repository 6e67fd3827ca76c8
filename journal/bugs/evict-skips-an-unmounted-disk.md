# `evict` skips an unmounted disk

**Found by** a tester, once. It said nothing of the blocks on a disk that was out of use.

**Cause.** The store listed only its other disks.

**Fix.** For `evict`, such a store ends its list with an error, and is named as left out. See [unseen disks](../unseen-disks.md).

**Tests.** `TestAReturnedDiskIsCopiedAndOnlyThenVerified`.

**Cost.** None.
