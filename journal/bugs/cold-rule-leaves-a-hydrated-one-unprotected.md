# A cold rule left a hydrated one unprotected

Found by the tester of the clients. Script: `e2e/bugs/keep/cold-rule-leaves-a-hydrated-one-unprotected.sh`.

While 384 MiB of a user's kept files waited for the link, their next rule's hydrated files could be evicted.

**The cause.** Blocks were marked only by the call that also fetches them, and cold batches held all of the user's turns.

**The fix.** A rule's first pass only marks what is hydrated, with turns of its own. The rule still shows as `fetching` until its second pass has had a turn.

**The test.** `TestHydratedFilesAreMarkedBeforeColdOnesAreFetched`.

**The cost.** A new rule, and each rule under a new leader, goes through its files twice.
