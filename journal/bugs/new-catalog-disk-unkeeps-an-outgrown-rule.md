# A new catalog disk costs an outgrown rule its files

**Found by** the tester of the fixes to evacuation and `keep`. A rule had outgrown its room by 2,000 moves. Once a catalog node with a new disk led, it kept nothing.

**Cause.** [The fix for many moves](many-moved-files-unkeep-a-rule.md) asks the catalog when each name came. To one that got its tree in one piece, all are equally new. The state has only 32 of them.

**Fix.** The stores' marks already are the record of what the rule had, since an outgrown rule marks nothing. So under such a leader it covers all the old files that came with the catalog's tree,
leaves out the names that have come since, and keeps the room that it was promised.

That let a user keep one part after another under a second rule, and so protect all of them (`new-catalog-disk-widens-an-outgrown-rule.sh`, by the tester of these fixes). So it ends once another rule marks any of those files.

**Test.** `TestAnOutgrownRuleKeepsWhatItHadUnderALeaderWithANewDisk`.

**Cost.** Until it fits again, `keep --list` counts the moved files among its own. If another rule shares any, it keeps nothing, as before. Marks that are set while it is being counted again go unnoticed. Moved files that still have a removed rule's marks stay too, though they aren't in its promise.
