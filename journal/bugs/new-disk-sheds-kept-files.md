# A new disk sheds kept files

**Found by** the tester of the stores. A rule's files all landed on a full store's new disk, and a pass evicted half.

**Cause.** Each disk protected half of itself, while rules were promised the sum.

**Fix.** A disk that is over its part copies marked blocks to the one with the most room for them, and sheds only if there is none.

**Tests.** `TestDisksShareOneBudgetForMarks`, and the script.

**Cost.** One more copy of those blocks.
