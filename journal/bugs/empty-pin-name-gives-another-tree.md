# An empty `--pin` gives each worker its own tree

**Found by** a tester of the clients. Two workers ran `farsnap run --pin "$name"` with an empty variable, and read two snapshots with no warning. The manual's own `--pin "$FARSNAP_PIN"` does that inside a job that has no named pin, and outside any job.

**Promise.** A name has 1 to 128 characters, and all workers that give one `--pin` see one tree. `farsnap pin ""` and `sbatch --farsnap-pin=` are refused.

**Cause.** `viewFlags` (`cmd/farsnap/mount.go:55`) and `takesPaths` (`cmd/farsnap/warm.go`) can't tell an empty value from a missing flag. Likewise, `unpin --all --user ""` ends root's own pins.

**Fix.** Every verb refuses an empty `--pin` or `--user`, in `markFailures` (`cmd/farsnap/exit.go`).

**Tests.** `TestOutcomesBecomeAStatusAndOneLine`, and `e2e/bugs/mounts/empty-pin-name-gives-another-tree.sh`. d25255d has it too.
