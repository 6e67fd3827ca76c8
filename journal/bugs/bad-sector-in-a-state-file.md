# A bad sector in a small state file keeps a daemon from starting

Found by a tester of the core. Script: `e2e/bugs/operator/bad-sector-in-a-state-file.sh`.

`ledger.json`, `member.json` and `witness.json` each give `EIO`, and the source, the catalog node and the store exit at the start. The message names the file,
but no remedy. With the same files damaged and no error from the disk, all three start.

**The promise.** CAT19 (such a file counts as absent if it is damaged), CAT2, SRC2.

**The cause.** `internal/base/durable/durable.go:59` returns a read error as it is, and the callers go on only after `ErrDamaged`. A fix might count an `EIO`
that repeats as damage, or else give the remedy.

**The fix.** A state file that gives I/O errors for 10 s is damaged. Test: `durable.TestOnlyAReadErrorThatLastsIsDamage`. Cost: such a start takes 10 s longer.
