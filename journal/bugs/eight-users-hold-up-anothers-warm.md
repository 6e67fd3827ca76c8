# While eight users' `--farsnap-warm` inputs wait for the link, every other user's held job waits too, even with hydrated inputs

**Found by** the tester of the clients. With the link cut, a ninth user's job stayed held. Eight long warms should do the same with no fault.

**Promise.** No user stops another. Without the source, new jobs on hydrated files go on.

**Cause.** `serve` in `internal/worker/slurm/inputs.go` holds one of eight seats for a whole warm, with no turns.

**Script.** `e2e/bugs/slurm/eight-users-hold-up-anothers-warm.sh`.

Open.
