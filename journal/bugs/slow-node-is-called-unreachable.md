# `status` called a slow node unreachable

The rest of [K41](k41-busy-node.md). Shown by the fixer of the catalog nodes. Script: `e2e/bugs/catalog/slow-node-is-called-unreachable.sh`.

Calls to a catalog node and to a store arrived 3 s late. Both answered each one, but `status` called them unreachable, and advised `retire --dead`.

**The cause.** `status` waits 1.5 s for a store and 2.5 s for a catalog node, and took silence until then for absence.

**The fix.** A node whose report is late is `slow` if it is known to answer: it answered a ping meanwhile, or a catalog node has seen its pings answered late. Each voter keeps a ping
under way to each node, for up to 15 s (`internal/meta/replica/echo.go`). These replace its pings of the stores. The remedy is to check the node's load and network.
A node that was quick and has fallen silent is still `unreachable`, since nothing tells it from a dead one; so is a slow one until its first late answer, or while no catalog node reports.

**Not chosen.** Waiting longer only moves the limit, and slows `status` whenever a machine is off.

**The tests.** `TestANodeThatIsKnownToAnswerIsSlowAndASilentOneIsNot` in `internal/reader/site`, and `TestOnlyALateAnswerMakesANodeSlow` in `internal/meta/replica`.

**The cost.** Each voter also pings each catalog node and mirror once a second. `status --json` has one more state.
