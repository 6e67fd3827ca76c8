# A splice kept a pipe's reader unkillable

The tester of the read path found it. With the link cut, the reader survived `SIGKILL`.

**Cause.** Linux holds the pipe's lock through the splice, and the reader needs it to leave its read and to close the pipe.

**Fix.** While reads stall, the agent looks for such a thread, and answers the splice's reads with `EINTR`. It does so only for the pipe that the thread was reading, or for one that has no reader left. A thread that is still opening a named pipe doesn't show which, so then all splices into named pipes are interrupted.

**Test.** `TestAPipesReaderCanBeKilledBehindASplice`.

**Cost.** That splice returns early, or with `EINTR`. A reader still waits if it is closing a pipe that others read too, if the splice waits behind another's read of the page, or while no agent runs.
