# A mapped read of an ended pin never ends

A tester of the promises found it with `e2e/record`, seed 110109, in which three jobs were still waiting three minutes after their pins had ended. Script: `e2e/bugs/mounts/mapped-read-of-an-ended-pin-never-ends.sh`.

A job's pin is ended, and it then touches a mapping of a file that the source no longer holds. If it catches signals often, as any Go program does, it never gets `SIGBUS`, and asks the stores again for ever.
With a live pin and a broken hold it gets `SIGBUS` at once. No bytes are wrong. It breaks `recovers`, and the promise that such a view gives `ESTALE`. d25255d has it too.

**The cause.** A page fault starts afresh if a signal came while it waited. `read` in `internal/worker/fusefs/read.go` notes a failure, so that the next try fails at once, but not for `view.ErrStale`.
Each try then waits for the source's answer, or for `staleGrace`, and another signal comes meanwhile.

**Fix.** `read` notes that failure too. **Test:** `TestAFaultAmidSignalsEndsOnceThePinHas`.
