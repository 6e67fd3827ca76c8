# A failed disk unfits a rule beside evacuated data

**Found by** the tester of the core. With one disk of four unmounted, a job's pass evicted 44 of a rule's 47 files.

**Cause.** The disk's room [counts as it last was](failed-disk-unfits-a-rule.md), lowered by its evacuated blocks. Their new copies lowered another disk's too, and the rule no longer fitted.
A lost store's blocks count twice in the same way.

**Fix.** No promise ends while a disk or a store is away. That was already so for a store that the leader hadn't yet heard.

**Tests.** `TestNoPromiseEndsWhileADiskOrAStoreIsAway`, and the script.

**Cost.** If the room truly shrinks meanwhile, a crowded store sheds files of any rule, not of the newest. `status` shows that.
