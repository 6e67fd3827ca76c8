# A serial front holds another job's parallel readers

Found by a tester of the clients. Script: `e2e/bugs/crowd/serial-front-holds-parallel-readers.sh`. It takes only plain use, without look-ahead.

A job reads 800 cold files one at a time. Another starts five seconds later, on another worker, and reads them with six threads. It takes 55 s, and 9.5 s if the first job has ended.

That breaks BURST3: if a front lags, a follower takes over within about a second.

**Cause.** As for [hydrated reads](cold-front-holds-hydrated-reads.md), `Follower.Waited` charges no credit while the list is `cold`, though this follower would have six reads on the link for the
front's one. Each read's file comes within `frontWait`, so none strays, and `Follower.lost` stays false. d25255d has it too.

Open.
