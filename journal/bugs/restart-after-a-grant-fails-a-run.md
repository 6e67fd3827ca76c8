# A restart just after a grant failed a run

**Found by** a tester of the workers' fixes. Across 22 restarts of the agent, 1 of 144 jobs failed with "the view's mount didn't arrive from the agent". Pausing `run` over the grant and the restart repeats it.

**Promise.** A new view opens or waits, and a `run` that meets a restart waits for it.

**Cause.** From reading: gRPC reads the answer and the end of the connection together, and closes it. `Close` drops the file that came with the answer (`internal/worker/local/socket.go:162`).
The error at `internal/worker/agent/client.go:126` isn't `errUnanswered`, so the call isn't repeated. A Slurm step passes the same line.

**Script.** `e2e/bugs/jobs/restart-after-a-grant-fails-a-run.sh`. d25255d has it too.

**Fix.** That error now counts as no answer, so `run` asks again, and a Slurm step takes it for an outage. The script is the test.
