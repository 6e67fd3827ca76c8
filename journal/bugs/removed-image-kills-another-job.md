# A removed image's failed read kills another job

**Found by** a tester of the read path's fixes. A job removed its mounted image from a writable view. Its failed read then killed an unrelated job of that user and pin.

**Cause,** by reading. `mayWaitFor` in `internal/worker/agent/loops.go` misses a backing file whose name ends in ` (deleted)`, so all jobs are charged.

**Open.** No fix was tried. The script is expected to fail.
