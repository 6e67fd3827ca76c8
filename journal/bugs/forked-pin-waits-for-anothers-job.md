# A job on a lost fork waits for another site's job

What is left of [K30](site-that-was-ahead-stays-stopped.md), found while fixing that. Script: `e2e/bugs/sites/forked-pin-waits-for-anothers-job.sh`.

`source.dir` was lost while the destination that was ahead was cut off, and the source gave that one's numbers again. While the other destination pinned such a snapshot, the first one's
older jobs couldn't read cold files that had changed since. That was against CAT17 and CAT18.

**The cause.** A stub is opened through the source's catalog, which can have only one snapshot under a number.

**The fix.** [The source gives no number twice](restore-gives-a-pins-number-to-another-site.md), so one catalog takes both sites' trees. A `directory` source [with no place for a copy](forked-pin-waits-without-a-place-for-a-copy.md) has no record of its numbers, and skips ahead instead.

Test: `TestARestoredSourceGivesNoNumberTwice`.
