# Readers followed a node that had stopped hearing of changes

Found by a tester of the catalog nodes. Script: `e2e/bugs/catalog/node-without-a-majority-hides-changes-of-stores.sh`.

One catalog node's disk hung, and the store was replaced. A worker that followed that node kept the old list, and its read never ended.

**The cause.** `WatchSite` served the node's own copy however old, and a reader left a node only when the stream broke. The copy was also saved before it was passed on.

**The fix.** A node reads the site through the majority each second. After 5 s without, it marks its copy `unconfirmed`. A reader takes such a copy only if it is newer
than what it has, and moves to the next node after 2 s. The file is saved by a task of its own. `status` names a node that answers but takes no part.

**Rejected.** Keeping the highest revision that any node ever gave: a site restored with its clock put back would be ignored for good.

**The tests.** `TestReadersLeaveANodeWithoutAMajority` and `TestANodeThatLogsNothingIsNotCountedOn`. `TestSiteIsKnownWithoutAMajority` now expects the mark.

**The cost.** While there is no majority, each reader opens a stream every 2 s.

The script later failed 3 runs of 28 for another reason: [the frozen node kept the lead](../hung-leader.md).
