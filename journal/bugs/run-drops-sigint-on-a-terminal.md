# `run` dropped SIGINT on a terminal

Found by a tester of the clients. A launcher sent SIGINT to its `farsnap run`, and the command ran on. In a terminal's foreground group, `run` took every SIGINT and
SIGQUIT for the keyboard's, which the command has had too.

Go doesn't show a signal's sender. So with a terminal, `run` keeps an idle `farsnap-witness` in its group, and passes a signal on unless the witness had it too and the
command is in that group. A group of its own for the command would have broken pipelines and job control. `run` also passes on SIGTSTP, SIGXCPU, SIGVTALRM, SIGPWR, SIGWINCH and
the real-time signals now. `TestOnATerminalEachInterruptReachesTheCommandOnce` shows it.

At first the witness was only asked, by another signal. Its threads could handle the two out of order, and about one Ctrl-C in a hundred then came twice, or cost the next
SIGINT. `run` now waits until the witness has no signal pending and each of its threads has slept.

The cost is one more process for a job on a terminal.

Script: `e2e/bugs/clients/run-drops-sigint-on-a-terminal.sh`.
