# An unmount cut a read through an overlay short

The tester of the read path found it. A container had a directory of the mount under its own overlay.

[unmount-of-a-big-cache-cuts-a-read-short](unmount-of-a-big-cache-cuts-a-read-short.md) has the cause, the fix and the test.
