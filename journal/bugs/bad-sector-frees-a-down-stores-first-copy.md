# A bad sector frees a down store's first copy

**Found by** the tester of the stores' fixes. Script: `e2e/bugs/source/bad-sector-frees-a-down-stores-first-copy.sh`. It came with [first copies' own labels](../room-for-evacuation.md).

A file had its first copy, and then became unreadable at the source. Its store was down during one try, and freed the copy when it came back.

**Cause.** A pass that had all readable blocks counted as whole, and replaced the earlier one.

**Fix.** Such a pass replaces none. The pin adds only what has changed to the copy that it has.

**Test.** `TestAFirstCopyThatLacksUnreadableBlocksReplacesNoEarlierOne`.
