# A new leader drops a slightly grown rule

**Found by** the tester of the core. After a reboot of the leader and the largest store, `evict` dropped a rule's files.

**Cause.** Growth of under a sixteenth isn't recorded. While the leader [guessed at the room](late-large-store-gives-a-rules-room-away.md), the rule had only its recorded promise.

**Fix.** In its first count, a leader lets a rule keep what it had up to that margin.

**Tests.** `TestANewLeaderAllowsForGrowthThatWasNotRecorded`, and the script.

**Cost.** None.
