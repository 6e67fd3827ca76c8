# `run` keeps only `SIGHUP` and `SIGINT` ignored

What is left of [ctrl-c-kills-a-background-job](ctrl-c-kills-a-background-job.md), **found by** a tester of the workers. After `trap '' QUIT PIPE TERM USR1`, a command under `run` ignores none of those.
So Ctrl-\\ kills a job that a script started with `&`.

**Cause.** Go's runtime installs its handlers before any of the program's code runs, and tells of an inherited `SIG_IGN` only for those two signals.

**Tried.** The runtime keeps the old actions in `fwdSig`, but the linker refuses a reference to that, also from a `DATA` line of assembly. A constructor in C would see them, but the program is built without cgo.

In Go 1.26's source, `initsig` replaces each action before any package starts, and `sigInstallGoHandler` spares only those two. `signal.Reset` restores an action only where it had been spared. The parent's `SigIgn` won't do,
since a shell changes that after its fork. So no Go code runs early enough.

**Tried, and rejected.** An entry point of 15 instructions, given to the linker with `-E`, asked the kernel for each action before the runtime started. The script then passed. But it is assembly for one
processor, and a plain `go build` lacks the flag, so the released program wouldn't be the one that the tests build.

**Tried in a small program, and rejected.** After `signal.Ignore`, with the runtime's handler put back by hand, `sigfwdgo` obeys the inherited action. So a forked copy that signals itself survives only if the signal was ignored.
That told the two apart, in Go alone. But every `run` would fork the runtime without an `exec` once for each signal, and ignore each for a moment, in which a `SIGTERM` would be lost.

Having the command take the place of `run`'s process wouldn't help: the runtime has replaced the actions by then, and `exec` resets each handler to the default.

**Script.** `e2e/bugs/jobs/run-drops-other-ignored-signals.sh`.

Open.
