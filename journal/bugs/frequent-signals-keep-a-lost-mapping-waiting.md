# Frequent signals keep a lost mapping waiting

A tester of the promises found it with `e2e/record`, seed 150012. Script: `e2e/bugs/mounts/frequent-signals-keep-a-lost-mapping-waiting.sh`.

After a takeover, with every node well, a Go job took 40 s to get `SIGBUS` for a lost file of 7 KB, and 19 s for the next. Most took under a second. The agent logged failures for the same block all that time.
In the script, a job with a signal every 1 to 4 ms gets no `SIGBUS` at all, and one with a signal every 10 ms gets it at once. No bytes are wrong. It breaks `no-stall`, and the promise that a read of lost bytes fails.

**Cause.** A page fault starts afresh if a signal came while it waited. `readInTime` in `internal/worker/fusefs/read.go` gives a reader that comes back `retryTimeout`, which is 2 ms,
and asking the stores takes all of that. So the fault ends only if no signal comes during a whole try.

**Fix.** Once a signal has met such a try, that fault's next tries are refused at once for 100 ms (`readAgain`). Then one asks the stores again. The script also passes with a signal every 0.1, 0.5, 1 or 4 ms,
and with a timeout and a cut link in place of the broken hold.

**Cost.** Bytes that arrive within those 100 ms no longer save that fault.

**Test.** `TestAFaultAmidSignalsEndsOnceThePinHas`.

**What remains.** Two tries must still fit between signals. On an overloaded machine, with the link cut and a timeout of 1 s, most of twelve jobs with a signal every 0.1 or 0.2 ms had no `SIGBUS` after 14 s. One job with a broken hold got it.
