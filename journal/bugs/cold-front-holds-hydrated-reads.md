# A cold front holds another job's hydrated reads

Found by a tester of the clients. Script: `e2e/bugs/crowd/cold-front-holds-hydrated-reads.sh`. It takes only plain use, without look-ahead.

A job of two workers reads each warmed image and then its cold label. Another, of any user, starts ten seconds later and reads only the 600 images. It takes 34 s, and 0.9 s if the
first job has ended. A job on an older pin, whose files are all hydrated, is likewise held by one that reads their new versions, since a list's marks leave out the version.

A job of one worker does the same to one that starts within about five seconds. Later it reports too seldom for its list to be live.

That breaks READ6: hydrated reads don't wait behind cold ones. It breaks BURST3 too.

**Cause.** The second job reaches the end of the first one's list, and each read waits for the front (`Follower.WaitLimit` in `internal/reader/prefetch/follower.go`). The front mostly waits for
the source, so the list is `cold`, and `Follower.Waited` charges no credit. That takes it that the follower would wait as long by itself, and it never asks a store to find out. d25255d has it too.

**Fix.** Every wait for a front costs credit, so after a second the follower offers to lead. A view can't tell beforehand whether it would be faster: a block that it finds hydrated may be one that the front has just brought.
In a cold burst all followers would thus become fronts in turn. So while a list is cold and has eight fronts, the home node takes only the offers of a user who has none (`mayExtend`).

**Cost.** A long cold start gains a front every 2 s, up to eight where it had three, and each follower reports about once a second. That wasn't measured on a large burst. Beyond eight cold fronts, a user's jobs [still set the pace](eight-cold-fronts-hold-hydrated-reads.md) of that user's others.

**Tests.** `TestAFollowerOffersToOvertakeAColdFront` and `TestOneJobsOffersToOvertakeColdFrontsAreBounded`. The first replaces an assertion of the opposite in `TestAFollowerWaitsForTheFrontOnlyWhileThatPays`.
