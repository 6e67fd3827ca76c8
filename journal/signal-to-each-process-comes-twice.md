# A signal to each of a job's processes reaches the command twice

**Found by** a developer, in what [the fix for a group's signal](groups-signal-comes-twice.md) left. A sender signalled every process of a job, as systemd does with a control group. The command got that signal, and `run`'s copy.

**Promise.** `run` passes signals on, as if it weren't there.

**Cause.** To `run` and both witnesses, this looks like `pkill farsnap`, which doesn't reach the command. Passing it on is the safer guess.

**Not tried.** An outer witness with another name and command line would tell the two apart, unless the sender goes by the program's file.

**Script.** `e2e/bugs/jobs/signal-to-each-process-comes-twice.sh`.

Open.
