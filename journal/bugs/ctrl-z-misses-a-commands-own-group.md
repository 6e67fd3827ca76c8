# Ctrl-Z doesn't stop `run -- timeout ...`

**Found by** a tester of the workers. After Ctrl-Z on `farsnap run -- timeout 300 sleep 300`, the shell said "Stopped" and both `timeout` and `sleep` went on. Without `run` both stop.

**Promise.** If `run` is stopped, the command gets `SIGTSTP`.

**Cause.** `timeout`, like some launchers, makes a process group of its own. The terminal's signal stops only `run` and the witness, so `passOnStops`, at `internal/worker/job/stop.go:27`, never runs.
It would also signal only the command, and not the group that it leads.

**Script.** `e2e/bugs/jobs/ctrl-z-misses-a-commands-own-group.sh`. d25255d has it too.

**Fix.** The witness catches `SIGTSTP` and stays awake. Once `run` has stopped, it signals the command, unless that had the group's signal. If the command leads a group, all of that gets the stop,
the `SIGCONT` and the keyboard's signals. **Test:** `TestAStopReachesTheGroupThatTheCommandLeads`. **Cost.** Such a command stops up to 0.4 s after `run`.
