# A listing failed between the steps of an upgrade

The script, `e2e/bugs/upgrade/jobs-wait-between-the-steps.sh`, was written to check the manual's order of upgrading, with one agent upgraded too early.

**The cause.** An agent gave up a call once every catalog node had answered that it didn't serve it, as nodes of another protocol do. A running job's listing would then fail.

**The fix.** A call that reads the tree waits for a node that serves it.

**The test.** `TestAListingWaitsWhileEveryNodeRunsAnotherRelease`.

**The cost.** Under an agent that is newer than its nodes, jobs wait until those are upgraded.
