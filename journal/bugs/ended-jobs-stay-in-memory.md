# Ended jobs stay in the agent's memory

Found by a tester of crowds. Script: `e2e/bugs/crowd/ended-jobs-stay-in-memory.sh`. It takes only plain use.

120 short jobs run on a worker in turn. Each lists 30,000 directories, reads one file of 300 KB, and ends. The agent, with `cache_size` at 256 MiB and no view left,
gains 6 MiB a job and reaches 949 MiB, where its bound is 640. With files of one block, which are not read ahead, it levels off at 222 MiB.
It would go on until those files filled the cache: after 650 jobs here, and four times as many with the default cache. Files that compress well take longer.

That breaks OPS16 and READ14.

A prefetched chunk points to its view's tally (`internal/reader/view/blockcache.go:28`), which is a field of the `View` (`ahead.go:98` and `:140`, `fill.go:215`, `follow.go:131`).
So one cached block keeps the whole closed view: up to 32,768 known directories, 524,288 blocks seen, and as many files looked ahead. The cache counts only the frame.
A fix might allocate the tallies apart from the view.

**The fix.** A view's counters are allocated apart from it. `TestCachedPrefetchesDoNotKeepAClosedView` shows it, and the script's agent peaks at 202 MiB.
