# Two touches hung a threaded program

The tester of the read path found it. Several threads touched one page in an outage, and hung for good. So did other jobs' touches.

[failed-touch-hangs-a-threaded-program](failed-touch-hangs-a-threaded-program.md) has the cause, the fix and the test.
