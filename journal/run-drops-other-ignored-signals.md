# `run` keeps only `SIGHUP` and `SIGINT` ignored

What is left of [ctrl-c-kills-a-background-job](ctrl-c-kills-a-background-job.md), **found by** a tester of the workers. After `trap '' QUIT PIPE TERM USR1`, a command under `run` ignored none of those.
So Ctrl-\\ killed a job that a script started with `&`.

**Cause.** In Go 1.26's source, `initsig` replaces each action before any package starts, and `sigInstallGoHandler` spares only those two. `signal.Reset` restores an action only where it had been spared.

**Fix, for the release's build on x86-64.** `scripts/build` gives the linker an entry point (`internal/worker/job/ignored_amd64.s`) that asks the kernel which signals are ignored, and then starts the runtime.
`SIGCHLD`, `SIGURG`, `SIGPROF` and the signals of faults are still dropped, since `run` or the runtime needs them.

**What is left.** A plain `go build` has no such entry point, and nothing in a package can ask for one. None is written for other processors.

**Tried.** The runtime keeps the old actions in `fwdSig`, but the linker refuses a reference to that. A constructor in C would see them, but the release is built without cgo. The parent's `SigIgn` won't do,
since a shell changes that after its fork. Nor would it help if the command took the place of `run`'s process: `exec` resets each handler to the default.

**Scripts.** `e2e/bugs/jobs/release-drops-ignored-signals.sh` tests the fix, and `run-drops-other-ignored-signals.sh` beside it shows what is left.

Open.
