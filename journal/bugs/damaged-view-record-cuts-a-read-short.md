# A mount's damaged record keeps the agent from restarting, and once it is removed as advised, reads of that mount's open files come back short

**Found by** the tester of the clients. `dd` copied 12 KiB of 4 MiB, and exited with 0. Without the removal the agent doesn't start, even after `agent --stop`.

**Promise.** A read is cut short only if the agent and its keeper are both dead.

**Cause.** `resume` in `internal/worker/agent/views.go` has the device, but `buryLocked` aborts the mount with no `Drain`. `loadRecords` fails for one damaged record.

**Script.** `e2e/bugs/reads/damaged-view-record-cuts-a-read-short.sh`.

**Fix.** `DrainOrphan` drains a mount from its device and its list in `/run` alone. An agent does that for a mount without a record, and `agent --stop` for those of a dead agent.

**Test.** `TestAMountThatLosesItsAgentsFilesCutsNoReadShort`.

**Cost.** Nothing.
