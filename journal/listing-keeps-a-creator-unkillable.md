# An open with `O_CREAT` behind a waiting listing can't be killed

**Found by** a tester of the clients. With the catalog node down, `ls` waited for a directory. Another process opened a lock file there with `O_CREAT`, and still slept in `lookup_open` 30 s after `SIGKILL`. Without the `ls` it dies at once.

**Promise.** A waiting process can be killed, except behind a `mkdir`.

**Cause.** A listing holds its directory's lock until it is answered, and `O_CREAT` takes that lock exclusively, even on a read-only mount. The agent watches for killed waiters only while a lookup waits, and sends back only lookups
(`internal/worker/fusefs/call.go:70`, `internal/worker/fusefs/unlock.go:107`).

**Not tried.** The kernel never repeats a listing, so the agent could only fail it, and `ls` would get that error.

**Script.** `e2e/bugs/users/listing-keeps-a-creator-unkillable.sh`. d25255d has it too.

Open.
