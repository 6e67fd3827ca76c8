# The agent deletes files that it did not make

Found by the tester of the operator's tools.

If `agent.dir` is a directory that the site also uses, such as the top of a local disk, the agent's start deletes all of `bin/` and `layers/` there, and `doctor` gives no warning. `e2e/bugs/operator/agent-deletes-the-sites-bin.sh` shows it.

**Promise.** The manual asks only for "the agent's state, on a local disk", and `doctor` is to name each problem. `lab up` and the disk cache do refuse a folder with other files.

**Cause.** `Uninstall` in `internal/worker/helper/privileged.go` removes all of `bin`. `Open` in `internal/worker/layer/layer.go` takes any entry of `layers` without a record for an ended layer. `diskProbe` in `internal/worker/agent/disk.go` removes `probe` likewise. Nothing checks that a directory which is not yet an agent's lacks those names.

**Fix.** The agent removes only files with its own names, also among the hidden ones in `views` and `pins`. That costs nothing. `TestTheSitesOwnFilesInTheAgentsDirectoryStay` shows it.
