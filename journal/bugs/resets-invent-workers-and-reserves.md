# Reset connections add workers and reserves to reports

**Found by** a tester of [the fixes for resets](reset-makes-a-live-node-dead.md). Script: `e2e/bugs/operator/resets-invent-workers-and-reserves.sh`.
`workers` listed one agent up to 12 times, and `verify` called a reserve `unchecked` that didn't exist.

**Cause.** A reset may reach only the agent's end, and the catalog node then lists that connection until its next ping. `verify` took any failed call for a reserve that it couldn't check.

**Fix.** A follower of the site gives a random id, and `workers` keeps the newest entry of each. `verify` repeats a catalog's or a reserve's audit that fails before its first message.
An audit that breaks later, or a store's, is still `unchecked`, since a second pass wouldn't count what the first had dropped.

**Tests.** `control.TestAWorkerThatConnectsAgainIsListedOnce` and `verify.TestAnAuditThatNeverBeganIsAskedForAgain`.
