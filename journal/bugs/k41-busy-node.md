# `status` called a busy catalog node unreachable

Found by the promise checker, on a replacement node 25 s after its start ([promise-check](../promise-check.md)). That run wasn't repeated, so the cause is from reading.

**The cause.** Once one catalog node had answered, `Survey` (`internal/reader/site/survey.go`) gave the others only half a second more.

**The fix.** Each node has the full 2.5 s.

**The test.** `TestABusyCatalogNodeIsHeardThoughAnotherIsQuick`.

**The cost.** With a catalog node that hangs, `status` takes 2.5 s, not 1.5 s.

A node that takes longer than that [shows as slow](slow-node-is-called-unreachable.md).
