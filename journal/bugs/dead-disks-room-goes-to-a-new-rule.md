# A dead disk's room goes to a new rule

**Found by** the tester of the stores' fixes. A rule was accepted for room on a failed disk, and a pass then evicted an older rule's files.

**Cause.** That room [still counted](failed-disk-unfits-a-rule.md), for new rules too.

**Fix.** It counts only for what has been promised.

**Tests.** `TestNoRuleTakesTheRoomOfOlderOnesOrAllThatIsLeft`, and the script.

**Cost.** None.
