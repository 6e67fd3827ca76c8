# Many views crashed the agent

The tester under stress found it. At about 1,250 views it ran out of threads.

**Cause.** Each idle view kept up to eight, and only one user's views were bounded.

**Fix.** All views share 512 spare threads. An agent has 8,192 views at most, and keeps the second half for users with few. Go's limit of threads allows for those.

**Test.** `TestAllMountsShareTheirSpareWorkers`.

**Cost.** Once idle views hold all the spares, parallel requests in another start a goroutine each.
