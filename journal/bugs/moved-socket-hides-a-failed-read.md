# After the agent has restarted with another `agent.socket`, a running `run` misses failed reads, and exits with 0

**Found by** the tester of the clients. The new agent served the view. The job ignored `EIO` for a lost file, and `run` said nothing. Slurm's watcher has the same code.

**Promise.** After a failed read, `run` names the file and never exits with 0.

**Cause.** `Reads.Check` in `internal/worker/job/reads.go` takes no answer for success, though the view still answers. The agent refuses only a change of `agent.dir`.

**Script.** `e2e/bugs/reads/moved-socket-hides-a-failed-read.sh`.

**Fix.** A view's record has the socket, and an agent refuses to start with another while a job of that view runs.

**Test.** `TestTheSocketStaysWhileAJobAsksThere`.

**Cost.** `agent.socket` can change only between jobs. A job that can't reach the socket for another reason is still not told.
