# Dropping a node's store cost its vote, unseen

Found by a tester of the operator's tools. Script: `e2e/bugs/operator/dropping-the-store-role-costs-the-vote.sh`.

As `status` advised, a node was retired and started again without its store. It never voted again, and `status` said that all was well.

**The cause.** `retire` takes both roles, and a retired voter returns only with an empty disk. The remedy left that out, and the report passed over retired nodes.

**The fix.** The remedy and the manual say so. A retired node that still runs, and is still in `destination.catalogs`, is a problem.

**The test.** `TestARetiredNodeThatRunsAndIsListedIsNamed`.

**The cost.** That problem also shows between a plain `retire` and stopping the node.
