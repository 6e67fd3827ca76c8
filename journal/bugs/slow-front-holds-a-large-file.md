# A slow front holds another job's read of a large file

Found by a tester of the clients. Script: `e2e/bugs/crowd/slow-front-holds-a-large-file.sh`. It takes only plain use, with or without look-ahead, and everything is hydrated.

A job of two workers reads 40 small files. It then works through a file of 100 MiB at about 1 MiB a second, and opens a small file for each MiB. Another job reads the same 40, and then
all of the large one. That takes 75 s, and 0.3 s if the first job has ended.

That breaks BURST3: if a front lags, a follower takes over within about a second.

**Cause.** The small files keep the list live, and put the large file's blocks on it. While the front says that it is `reading` that file, `Follower.WaitLimit`
(`internal/reader/prefetch/follower.go`) lets each block wait for `frontWait`. The follower's credit runs out, but `Follower.lost` (`reports.go`) also wants a `path`, and
blocks of large files go to `held`. So it never offers to be a front, and `WaitLimit` doesn't look at the credit. d25255d has it too.

**Fix.** A view whose credit has run out no longer waits for the front's large files, and asks the stores.

**Cost.** Behind a slow front, each follower takes such a file from the stores. A crowd of more than eight still waits for a front that mostly waits for the source.

**Test.** `TestAFollowerLeavesASlowFrontsLargeFileUnlessACrowdWaitsForTheSource`.
