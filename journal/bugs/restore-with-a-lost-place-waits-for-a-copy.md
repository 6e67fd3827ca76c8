# A restore with a lost second place waits for a copy

**Found by** the tester of suspected bugs. Script: `e2e/bugs/source/restore-with-a-lost-place-waits-for-a-copy.sh`.

A `directory` source loses its second place, and both catalogs are restored. It gives the newest copy a number that was used. No job starts until the site makes another.

**Cause.** The stores know only the number that was shown. If that snapshot has been deleted, the newest copy is older, and giving it a higher number would take jobs back. [A trial](unrecorded-number-names-a-second-tree.md) showed just that.

**Open.** No state is left that tells the two cases apart, and scripts run a plain `farsnap snapshot`, so that can't count as the operator's word. Witnesses that kept the head's identity would settle it.
`status` now says why jobs wait, and `farsnap snapshot --allow-older` ends that (`TestARestoredSourceAdoptsItsSnapshotAgainOnTheOperatorsWord`).
