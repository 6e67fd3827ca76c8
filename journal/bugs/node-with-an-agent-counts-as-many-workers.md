# A node with an agent counted as many workers

Found by the tester of the operator's tools. Script: `e2e/bugs/operator/node-with-an-agent-counts-as-many-workers.sh`.

`status` and `workers` counted three or more, and some still once the agent had stopped.

**The cause.** Any follower with a worker's certificate counted, and a node's daemon and commands share the agent's.

**The fix.** A follower with a node's certificate counts only once it has sent a pulse, as agents and Go clients do.

**The test.** `TestOnANodeOnlyAFollowerWithAPulseIsAWorker`.

**The cost.** Such an agent shows about 2 s after its start.
