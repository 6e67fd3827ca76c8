# One reset connection makes `warm` call a hydrated file cold

**Found by** the [record of clients' requests](../promise-record.md#after-the-last-fixes), with seed 130001. Script: `e2e/bugs/mounts/reset-makes-warm-call-a-file-cold.sh`.
While connections were being reset, `warm` exited with 1 and said that a file was cold again. In the script `estimate` also called half of a hydrated set missing.

**Cause.** Both ask each store what it has. A store whose call failed once was left out for the rest of the command.

**Fix.** `site.Persist` repeats a call that only one node can answer, for half a second. A store's list goes on from its last block, so a long one ends however often it breaks (`warm/holdings.go`).
If the stores that answer lack something that a `warm` has just fetched, it goes on asking the others for 30 s. It then says that those bytes are on no store that answers, and no longer that they are cold.
`evict` and the measure of the stores' room repeat their calls too.

**The same mistake** was in [`status`, `workers` and `retire --dead`](reset-makes-a-live-node-dead.md), and in [`verify`](verify-passes-pins-that-it-never-checked.md). `doctor` still reports a single broken connection, since it tests the network.

**What failed.** A first script reset every 40th packet, and showed nothing in 80 commands, probably since the other store stood in and soon had every file. It now evicts before each `warm`, and varies the period.

**Cost.** With a store dead, each verb takes half a second longer. A `warm` that lost blocks with that store fails 30 s later.

**Tests.** `warm.TestAStoresListGoesOnWhereItBrokeOff` and `warm.TestOnlyAWarmWaitsForAStoreThatStaysSilent`.
