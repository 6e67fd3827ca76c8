# A cold front holds another job's hydrated reads

Found by a tester of the clients. Script: `e2e/bugs/crowd/cold-front-holds-hydrated-reads.sh`. It takes only plain use, without look-ahead.

A job reads each warmed image and then its cold label. Another starts five seconds later, on another worker, and reads only the 600 images. It takes 39 s, and 0.7 s if the
first job has ended. A job on an older pin, whose files are all hydrated, is likewise held by one that reads their new versions, since a list's marks leave out the version.

That breaks READ6: hydrated reads don't wait behind cold ones. It breaks BURST3 too.

**Cause.** The second job reaches the end of the first one's list, and each read waits for the front (`Follower.WaitLimit` in `internal/reader/prefetch/follower.go`). The front mostly waits for
the source, so the list is `cold`, and `Follower.Waited` charges no credit. That takes it that the follower would wait as long by itself, and it never asks a store to find out. d25255d has it too.

Open.
