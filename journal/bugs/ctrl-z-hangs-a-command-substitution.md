# Ctrl-Z hung a command substitution

**Found by** a tester of the workers' fixes. Ctrl-Z during `x=$(farsnap run ...)`, in a shell that wasn't its terminal's first, stopped `run` and its command. The shell went on waiting for their output.

**Promise.** A command under `run` gets signals as it would without.

**Cause.** `internal/worker/job/execute.go:48` asks `signal.Ignored`, which doesn't know that `SIGTSTP` was ignored at the start: Go's runtime never looks at that one. The handler replaces the setting, and the command inherits the default.

**Script.** `e2e/bugs/jobs/ctrl-z-hangs-a-command-substitution.sh`. d25255d leaves the signal ignored.

**Fix.** The relay of `SIGTSTP`, which caused it, is undone. What that had mended was fixed another way: [run-keeps-sigtstp](run-keeps-sigtstp.md). The script is the test.
