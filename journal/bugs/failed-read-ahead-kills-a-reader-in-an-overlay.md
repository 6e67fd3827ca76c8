# Failed read-ahead killed a reader in an overlay

What [failed-read-ahead-kills-a-reader-of-another-view](failed-read-ahead-kills-a-reader-of-another-view.md) left, **found by** the same tester. The other file of that size was under a read-only overlay, or was shared memory.

**Cause.** Nothing in an overlay, or on a mount that isn't listed, tells a copy of the view's file from another of its size. It came with the fix of [a short read](metacopy-overlay-cuts-a-read-short.md), which was worse.

**What failed.** Sparing read-only overlays and shared memory. That [cut reads short](stacked-overlay-cuts-a-read-short.md) again, so it was undone, and the bug is open.

**What else was weighed**, by reading. A request of one page looks the same whether or not its thread waits for it, and the thread here has two, in different views.

| Option | Fault |
|---|---|
| Take the later request for the awaited one, as within a view | Linux numbers each mount's requests apart, so nothing orders them. A wrong choice cuts a read short |
| Hold the failure back until the other request is answered | Its page stays locked through an outage, so that page's other readers outlast their timeout |
| Wake the thread, since `FUSE_INTERRUPT` names the request that it waits for | That takes a signal which its program or parent would notice, or `ptrace` |

**Test.** `e2e/bugs/reads/failed-read-ahead-kills-a-reader-in-an-overlay.sh`.
