# A stale name on the way to a moved directory failed a ZFS diff

**Found by** reading the driver's journal. 58 rounds of random moves hadn't shown it. It takes a directory that has moved to below a half-written ACL, and Linux's dropping its cached names between two openings of one inside it. A test that drops the caches at that moment shows it.

**Cause.** Only a directory's first opening could wait for a later round of listings, which finds the new name. Opening it again, to read its new files, failed the diff.

**Fix.** Every task that starts by opening a directory can now wait for the next round. The diff fails only if a whole round gets nothing done.

**Test.** `TestAStaleNameOnTheWayFailsNoDiff`.
