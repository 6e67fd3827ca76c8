# A second break of a hold does not name a job that it hurts

Found by the tester of the operator's tools.

A job whose hold was broken reads its unchanged files from the next hold. `holds break --dry-run` of that one does not name the job, which then gets `EIO`. `e2e/bugs/operator/second-break-hides-a-hurt-job.sh` shows it.

**Promise.** `holds break --dry-run` names the jobs that it would hurt (`docs/retention.md`).

**Cause.** `State.Holds` in `internal/source/retain/retain.go` gives a stand-in only the pins that are to be rescued, and `Break` in `internal/source/operator.go` reports only a hold's own pins.

Open.
