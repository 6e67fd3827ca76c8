# A late release ends a rotated hold

Found by the tester of the source. The taker's machine froze in a `release`. After a handover and a rotation it woke, and ended the hold of a pinned copy.

**Cause.** The site's command goes by name, and the token barred one snapshot.

**Fix.** Each release has a mark. No taker holds that name while it may be running, and the taker holds the name again once it has ended outside its reign. See [One taker](../one-taker.md).

**Test.** `TestAReleaseThatIsUnderWayBarsItsSnapshot`, `TestADeposedTakerRunsNoCommand`.

**Cost.** Two more renames and a sync for each release. The snapshot is unheld from the late release until its machine has said so, about a second.
