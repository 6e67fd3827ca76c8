# A `shell --record` whose view has ended at `idle_limit` writes no list

**Found by** the tester of the clients. The shell had read a file. At its exit it said that the view had ended, and the list was empty.

**Promise.** `--record` lists every file that was read, even if the job fails.

**Cause.** `removeRecord` in `internal/worker/agent/views.go` deletes the notes with the view, and `writeRecord` asks for them only at the shell's exit.

**Script.** `e2e/bugs/reads/idle-shell-loses-its-record.sh`.

**Fix.** The agent tells the shell that its view is idle. That writes its list, and returns the view itself.

**Test.** `TestAViewsEndFailsAllButAnIdleShell`.

**Cost.** The view of a stopped shell, or of an earlier release, lasts a minute longer.
