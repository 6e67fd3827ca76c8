# A `shell` whose view was ended by `agent --stop` says nothing, and exits with 0

**Found by** the tester of the clients. Its script then found 0 of 3 files. `run` fails there.

**Promise.** The end of a view under a running job counts as a failed read, after which `shell` doesn't exit with 0.

**Cause.** `awaitFailure` in `internal/worker/job/job.go` excuses every `ErrViewEnded` of a shell, and not only that of `idle_limit`.

**Script.** `e2e/bugs/reads/shell-exits-0-after-its-view-ended.sh`.

**Fix.** A shell [is told](idle-shell-loses-its-record.md) of an end for idleness, so any other counts as a failed read.

**Test.** `TestAViewsEndFailsAllButAnIdleShell`.

**Cost.** Nothing.
