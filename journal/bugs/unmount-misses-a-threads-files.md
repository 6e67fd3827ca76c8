# An unmount missed a thread's files

The tester of the read path found it. The program's first thread had ended, and another's read was cut short.

[unmount-of-a-big-cache-cuts-a-read-short](unmount-of-a-big-cache-cuts-a-read-short.md) has the cause, the fix and the test.
