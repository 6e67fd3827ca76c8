# A signal to a job's group reaches the command twice

**Found by** a tester of the workers. The command gets the group's signal, and `run` passes its own copy on. Only `SIGINT` and `SIGQUIT` on a terminal are spared that.

**Cause.** Go doesn't show who sent a signal, or to whom. `run` asks its witness about those two only.

**Rejected.** Asking it about every signal: `pkill -USR1 farsnap` reaches `run` and the witness but not the command, which would then get nothing.

The same tester saw a group's signal kill the witness. It had left `SIGRTMIN` fatal, and now ignores it.

**Script.** `e2e/bugs/jobs/groups-signal-comes-twice.sh`.

Open.
