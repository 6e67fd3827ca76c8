# A user's `run` dropped `LD_LIBRARY_PATH`

**Found by** a tester of the clients. With a dynamically linked build, an ordinary user's command lost `LD_LIBRARY_PATH`, `TMPDIR` and others, in silence.

**Cause.** The helper has a file capability, so glibc's loader deletes those variables.

**Fix.** The whole environment goes past the loader with a prefix on each name, and is handed to the command without it. That replaces the special case for `GOTRACEBACK`. The helper's
arguments now begin with a version, so `run` beside an agent of another release says to restart it.

**Test.** `TestRun`, and `e2e/bugs/clients/users-run-drops-library-path.sh`.
