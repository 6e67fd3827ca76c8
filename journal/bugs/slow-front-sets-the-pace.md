# A slow front sets another job's pace

Found by a tester of crowds. Script: `e2e/bugs/crowd/slow-front-sets-the-pace.sh`. It takes only plain use.

A job of two workers reads a cold data set in order, and computes for half a second after each file. Another user's job, with look-ahead, starts later and
reads the same files as fast as it can. It catches up and then stays behind the first, at two files a second: 176 of 600 files in 40 s, in both runs.
With the first job ended it reads all 600 in 2.6 s.

That breaks BURST3: "if a front dies or lags, a follower takes over within about a second".

A follower offers to be a front only when its credit runs out (`internal/reader/prefetch/reports.go:42`), and waits cost no credit while the list is `cold`
(`internal/reader/prefetch/follower.go:175`). A front says `Cold` if it has waited for the source at all since its last report, however short that was beside its own
computing. So a slow job on cold files is always cold. The rules that let another user or a view with look-ahead lead (`internal/meta/lists/list.go:194`) apply
only to a view that reports, and this one never does again. A fix might excuse only the time that the front did wait.

**The fix.** A front says `Cold` only if it has spent over half of about the last second waiting for the source. The home node also ignores that from a front without
look-ahead if a follower has it. Charging followers for every wait was rejected: in a cold burst they would become fronts one after another.
`TestAFrontIsColdOnlyIfItMostlyWaits` and `TestAColdFrontWithoutLookAheadIsNoExcuseToThoseWithIt` show it. The second job takes 3.4 s.
