# Failed read-ahead killed a reader in an overlay

What [failed-read-ahead-kills-a-reader-of-another-view](failed-read-ahead-kills-a-reader-of-another-view.md) left, **found by** the same tester. The other file of that size was under a read-only overlay, or was shared memory.

**Fix.** Neither can show a view's file under another number, so neither counts.

**Tests.** The script, and `TestOnlyAnOverlayWithCopiesMayRenumberAViewsFiles`.

**Left.** Under a job's own writable overlay, such a reader can still get `SIGBUS`. Nothing there tells a copy of the view's file from another of its size, and the other guess cuts a read short.
