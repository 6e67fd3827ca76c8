# A node and its agent wanted the same status port

Found by a tester of the operator's tools. Script: `e2e/bugs/operator/node-with-agent-cant-start.sh`.

A `[[node]]` with `worker = true` and `status` passed `init` and `doctor`, and the second daemon exited.

**The cause.** Both read one config, which has one `[status]`.

**The fix.** Daemons that share a config take ports one after another, and `doctor` checks each. That mends configs that are already deployed, as a second key wouldn't.

**The test.** `TestDaemonsThatShareAConfigHaveTheirOwnStatusPorts`.
