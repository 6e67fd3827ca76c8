# A restarted source ends a wait early

**Found by** a tester of the last changes. Script: `e2e/bugs/recovery/restarted-source-ends-a-wait-early.sh`.

A catalog node restarted without its stores, and took snapshot 2 of a `directory` source. `snapshot --wait` waited, as it should. With the link cut and the source restarted, it said that snapshot 2 was applied.
The catalog node was then restored, and a new job got snapshot 1.

**The promise.** `snapshot --wait` returns when new jobs will see the snapshot.

**Cause.** The source saves what a site has acknowledged, but keeps `contact.unwitnessed` only in memory. `awaitApplied` in `internal/source/operator.go` takes a site that hasn't called yet for witnessed.

**Fix.** A destination that hasn't called since the source started counts as lagging. The script is the test.

**Cost.** After a restart of the source, `snapshot --wait` needs a call from each site, even if there is no new snapshot.
