# A hang-up kills a job under `nohup`, if its command has a process group of its own

**Found by** a tester of the latest changes. A script under `nohup` ran `farsnap run -- timeout 300 job`. When its terminal hung up, the job died with status 129. Ctrl-C likewise killed a script's `farsnap run -- timeout 300 job &`. Without `run` both go on.

**Promise.** `run` passes signals on to a command that is otherwise an ordinary child.

**Cause.** `supervise`, at `internal/worker/job/execute.go:59`, catches `SIGHUP` and `SIGINT` even if its caller ignored them, and `relay` passes them on, at lines 103 and 105. `timeout` has left the script's group, so it would never have had them. It catches both, whatever it inherited, and ends its child.

**Script.** `e2e/bugs/jobs/hang-up-kills-a-nohup-job.sh`. d25255d doesn't have it. It came with [the fix for background jobs](ctrl-c-kills-a-background-job.md).

**Fix.** A signal that the caller ignored is no longer passed to a command in another group. The cost is that `kill -HUP` on such a `run` does nothing. The script is its test.
