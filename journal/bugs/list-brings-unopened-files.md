# A reading list brings unopened files past the budget

Found by a tester of crowds. Script: `e2e/bugs/crowd/list-brings-unopened-files.sh`. It takes only plain use.

A job reads 2,000 files of 200 bytes, and then its data. A later job on another worker, without look-ahead, reads only the 2,000. It reads 0.4 MB, and takes 83 MB from the stores,
in both runs. If the earlier job read no data, it takes 0.5 MB. A job in the first wave may take 192 MiB.

That breaks READ9: without look-ahead, a view takes no more unopened files from the stores than it has read, plus 16 MiB.

Packs are charged to no budget (`internal/reader/view/follow.go:131`), and their window grows by 64 KiB for each hit, however short the file
(`internal/reader/prefetch/window.go:200`). The budget leaves room for only one segment of a wrong list (`internal/reader/prefetch/budget.go:17`).

**The fix.** Without look-ahead, a pack is charged to the view's budget for unopened files, and each hit gives its block back. Packs have 7 MiB beside the 8 that they
share with fills. A segment that the view can't afford when it gets there is read from the stores. `TestPacksStayWithinTheBudgetForUnopenedFiles` shows it, and the
script's job takes 14 MB.

The cost is a window that grows more slowly: 15 MiB plus seven eighths of what has been read. Bursts without look-ahead weren't timed again.
