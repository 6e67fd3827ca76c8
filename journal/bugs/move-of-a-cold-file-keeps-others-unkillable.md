# A move of a cold file keeps others unkillable

- **Found by** the tester of layers.
- **How it shows.** In an outage, a process behind another's `mv` of a cold file can't be killed.
- **Cause.** `rename` holds the directory's lock while overlayfs copies the file up, and `lookup_slow` waits for that beyond the reach of signals.
- **Test.** `e2e/bugs/layers/move-of-a-cold-file-keeps-others-unkillable.sh`.

Open, for the same reason as [for a lookup](lookup-through-a-layer-keeps-a-waiter-unkillable.md). The lock goes only when the copy gets bytes, which the view lacks, or an error.
A `rename` in a working directory that was copied up asks the view nothing before it takes the lock, so an `ESTALE` only brings it back. Any other error fails a call that must wait.

**An attempt.** A build answered a rename's read with `ESTALE` after five seconds. The killed process then ended, since the rename let go of the lock to try again. But Linux tries again only once:
the next `ESTALE` reached the program, whose rename failed. So at most the first killed process of an outage could be freed, and the attempt wasn't kept.
