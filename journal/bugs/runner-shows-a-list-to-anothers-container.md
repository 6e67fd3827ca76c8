# A runner shows a list to another user's container

**Found by** a tester of the read path's fixes. Root bound one user's private `mount` into another's container. That user then saw all 200 names that the runner opened.

**Cause.** `isOpenToOthers` in `internal/worker/agent/runners.go` reads only the agent's mount namespace.

**Open.** No fix was tried. The script is expected to fail.
