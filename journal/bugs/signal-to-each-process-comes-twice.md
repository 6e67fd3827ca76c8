# A signal to each of a job's processes reaches the command twice

**Found by** a developer, in what [the fix for a group's signal](groups-signal-comes-twice.md) left. A sender signalled every process of a job, as systemd does with a control group. The command got that signal, and `run`'s copy.

**Promise.** `run` passes signals on, as if it weren't there.

**Cause.** To `run` and both witnesses, this looks like `pkill farsnap`, which doesn't reach the command. Passing it on is the safer guess.

**Fix.** Both witnesses are now `/bin/sh` with a trap for each signal, so a sender that picks farsnap by its name or its file reaches neither. If both have had a signal, so has the command.
A shell has one thread, so `run` no longer watches a witness's threads in `/proc` before it asks. `farsnap-witness` stays, only to pass on stops.

systemd signals `run` first, so each signal waits 0.1 s before it is judged. Those that came before the command started don't wait.

**What failed.** The first script took a `read` that failed without a trap for the end of its input. With bash as `/bin/sh`, a burst of `SIGINT` then ended the witness. It now lives as long as `run` does.

**Cost.** A signal to `run` alone comes 0.1 s late. A sender that takes longer than that from `run` to the witnesses still signals twice. Two small shells replace one copy of the program.
Without `/bin/sh`, every signal is passed on, even a group's.

**Tests.** `TestASignalToEachProcessComesOnce`, and `e2e/bugs/jobs/signal-to-each-process-comes-twice.sh`.
