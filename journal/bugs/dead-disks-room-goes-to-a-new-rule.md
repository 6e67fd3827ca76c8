# A dead disk's room goes to a new rule

**Found by** the tester of the stores' fixes. With one of two disks out, `keep` accepted a rule that did not fit, and a pass then evicted 25 of the 30 MiB of an older one. Release ca881442 refuses the new rule.

**Promise.** A new rule that doesn't fit is refused, and kept files are never evicted.

**Cause.** `Set.Parts` now reports the `RuleRoom` of a disk that is out, so that old rules keep theirs. The leader also deals it out to new ones.

**Test.** `e2e/bugs/keep/dead-disks-room-goes-to-a-new-rule.sh`.

Open.
