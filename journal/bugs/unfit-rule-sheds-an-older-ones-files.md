# An unfit rule sheds an older one's files

**Found by** the tester of the stores' fixes. After a retirement, a slightly smaller store kept dropping files of the rule that still fitted.

**Cause.** [A fix](failing-evacuation-evicts-kept-files.md) lent the margin for uneven stores to any rule that had lost its room, for good.

**Fix.** It is lent only for room that evacuated data has taken, and only until a store sheds.

**Tests.** `TestRulesGetSlackOnlyForRoomThatEvacuationHasTaken`, `TestNoRuleStaysInTheSlackOnceAStoreSheds`, and the script.

**Cost.** Beside much evacuated data, a store can still shed some of an older rule's files once. They are fetched again.
