# A node with an agent counts as several workers

Found by the tester of the operator's tools.

A node with `worker = true` counts as three or more workers in `status` and `workers`, and still as several once its agent has stopped. `e2e/bugs/operator/node-with-an-agent-counts-as-many-workers.sh` shows it.

**Promise.** The fleet shows each worker's true state, and `workers` lists the connected agents and Go clients (`docs/monitoring.md`).

**Cause.** `workers.add` in `internal/meta/control/workers.go` lists any follower whose certificate has the worker role. The node's daemon and each verb that is run there have the same certificate as its agent.

Open.
