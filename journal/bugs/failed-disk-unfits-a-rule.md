# A failed disk unfits a rule

**Found by** the tester of the stores. With one disk of four unmounted, a rule lost all protection.

**Cause.** The disk's room left the sum at once.

**Fix.** It counts as it last was, like a silent store's.

**Tests.** `TestDisksShareOneBudgetForMarks`, and the script.

**Cost.** None.
