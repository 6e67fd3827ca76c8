# A shell's background program is told that its files don't exist

**Found by** a tester of the clients. A program was left running in a `farsnap shell` without `--at`. Once the shell had ended, it got `ENOENT` for a file of its snapshot. With `--at` it gets `ENOTCONN`.

**Promise.** When a view ends, calls on it fail with `ENOTCONN`. A failure never looks like a missing name.

**Cause.** The shell removes its temporary directory (`cmd/farsnap/shell.go`), which detaches the ended view in the namespace that the program still has.

**Fix.** The shell leaves its directory if any process still has its mounts. `run` tells that by letting go of the namespace, and looking whether the view was detached. The cost is an empty directory in `TMPDIR`.

**Tests.** `TestAShellsDirectoryStaysOnlyForWhatOutlivesIt`, and `e2e/bugs/mounts/background-job-outlives-a-shells-directory.sh`. d25255d has the bug too.
