# Failed read-ahead killed a reader in an overlay

What [failed-read-ahead-kills-a-reader-of-another-view](failed-read-ahead-kills-a-reader-of-another-view.md) left, **found by** the same tester. The other file of that size was under a read-only overlay, or was shared memory.

**Cause.** Nothing in an overlay, or on a mount that isn't listed, tells a copy of the view's file from another of its size. It came with the fix of [a short read](metacopy-overlay-cuts-a-read-short.md), which was worse.

**What failed.** Sparing read-only overlays and shared memory. That [cut reads short](stacked-overlay-cuts-a-read-short.md) again, so it was undone, and the bug is open.

**Test.** `e2e/bugs/reads/failed-read-ahead-kills-a-reader-in-an-overlay.sh`.
