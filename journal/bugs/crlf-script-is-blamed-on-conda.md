# A script with Windows line endings is blamed on conda

**Found by** a tester of the clients. `farsnap run -- job.sh`, whose first line ended in CR LF, failed with advice about conda and `--at`.

**Promise.** Input as people save it reads like clean input, or gets a message that names the cause.

**Cause.** `become` (`internal/worker/job/enter.go`) gives one hint for any missing interpreter, and doesn't quote the `#!` line.

**Fix.** If the first line ends in CRLF, the message says that.

**Tests.** `TestAMissingInterpreterIsToldFromAMissingProgram`, and `e2e/bugs/mounts/crlf-script-is-blamed-on-conda.sh`. d25255d has the bug too.
