# A deposed leader takes a rule's marks off

**Found by** reading. Script: `e2e/bugs/keep/deposed-leader-unmarks-a-rule.sh`. The leading catalog node's disk hung, and a rule was made under the next leader. It was listed as `kept`, but `evict` dropped all of its files.

**Cause.** A leader whose disk hangs never learns that it was deposed. It told the stores that no rule covered the new marks, so they took those off, and only the daily check would have set them again.

**Fix.** Before each answer the leader reads the rules' revision and the head from a majority. If it can't, the store asks another node. If it is behind them, it calls all blocks covered.

**Test.** `TestOnlyALeaderThatIsUpToDateCallsABlockUncovered`.

**Cost.** One read of the state for each segment with marks that a store looks at. While those take over 250 ms, stores go by their marks alone, as they do without a leader.
