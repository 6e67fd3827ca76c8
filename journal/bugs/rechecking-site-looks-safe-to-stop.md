# A rechecking site looks safe to stop

**Found by** the tester of the operator's tools. No store showed as `copying`, yet some blocks were on one machine alone.

**Cause.** [Doubled blocks](upgrade-doubles-blocks-and-evicts.md) filled the stores, and a move that waited for the recheck didn't count as copying.

**Fix.** The move starts at once, and shows as `copying`.

**Tests.** `TestRepairLeavesTheBlocksThatHaveYetToMove`, and the script.

**Cost.** None.
