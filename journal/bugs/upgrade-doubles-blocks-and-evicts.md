# An upgrade doubles blocks, and evicts

**Found by** the tester of the operator's tools. Stores of c593eaaa went from 60% to 95% full, and a job's reads then evicted hydrated files.

**Cause.** Repair copied every block to its new stores at once, while the move that drops the old copies waited for the recheck.

**Fix.** Repair leaves those blocks to the move, which no longer waits. See [the recheck that travels](retirement-skips-the-recheck.md).

**Tests.** `TestRepairLeavesTheBlocksThatHaveYetToMove`, and the script.

**Cost.** None.
