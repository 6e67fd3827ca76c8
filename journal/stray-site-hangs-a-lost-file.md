# A stray site turns the real one's `EIO` into a hang

Found by a tester of the fixes to the source and the catalog nodes. Script: `e2e/bugs/sites/stray-site-hangs-a-lost-file.sh`.

A destination of another source calls this one under the default name, and is refused. While it calls, a job of the real site that reads a file of a broken
hold waits without limit, and `status` blames slow stores. At d25255d, and with another name, it gets `EIO`.

**The promise.** HOLD12, CAT17.

**The cause.** `inStep` (`internal/source/sync.go:58`) is false while any caller of that name is out of step, even one in conflict, so `link/read.go:45` takes
each loss for a doubt.

Open.
