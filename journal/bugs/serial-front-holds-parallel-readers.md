# A serial front holds another job's parallel readers

Found by a tester of the clients. Script: `e2e/bugs/crowd/serial-front-holds-parallel-readers.sh`. It takes only plain use, without look-ahead.

A job of two workers reads 800 cold files one at a time. Another starts ten seconds later, and reads them with six threads. It takes 48 s, and 9.7 s if the first job has ended.

That breaks BURST3: if a front lags, a follower takes over within about a second.

**Cause.** As for [hydrated reads](cold-front-holds-hydrated-reads.md), `Follower.Waited` charges no credit while the list is `cold`, though this follower would have six reads on the link for the
front's one. Each read's file comes within `frontWait`, so none strays, and `Follower.lost` stays false. d25255d has it too.

**Fix.** The same as [for hydrated reads](cold-front-holds-hydrated-reads.md). **Test:** `TestAFollowerOffersToOvertakeAColdFront`.
