# A restore or wipe of the catalog nodes dropped the rules of `keep`

Found by the tester of suspected bugs. Script: `e2e/bugs/keep/lost-catalogs-drop-kept-files.sh`.

Pins survived, but a rule was gone without a word, and jobs evicted its files.

**The cause.** The witnesses had no rules.

**The fix.** Each rule has a page of the witnesses' copy, and a change returns once most have it. A copy with later rules replaces the state's while the state is in doubt. Until then no rule is listed or changed. Sharing pages by hash was rejected: a user could make one page too large for a message.

**The test.** `TestRulesOutliveARestoreAndAWipe`.

**The cost.** `keep` waits while most witnesses are down, and for some seconds after all catalog nodes have restarted. A witness's copy can be 64 MiB larger.
