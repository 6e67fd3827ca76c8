# `run` doesn't pass on SIGTSTP

**Found by** a tester of the clients, from reading. `SIGTSTP` sent to `run` alone stops it, and its command goes on. Ctrl-Z is unaffected, as it goes to the whole group.

**Tried.** Catching the signal, passing it on and then stopping caused two hangs in plain use: [one](quick-continue-leaves-a-job-stopped.md) and [another](ctrl-z-hangs-a-command-substitution.md).
Those are worse, so it was undone. Script: `e2e/bugs/remaining/run-keeps-sigtstp.sh`.

Open.
