# A restore with a lost second place waited for a copy

**Found by** the tester of suspected bugs. Script: `e2e/bugs/source/restore-with-a-lost-place-waits-for-a-copy.sh`.

A `directory` source loses its second place, and both catalogs are restored. It gives the newest copy a number that was used. No job started until the site made another.

**Cause.** The stores knew only the number that was shown. If that snapshot has been deleted, the newest copy is older, and giving it a higher number would take jobs back. [A trial](unrecorded-number-names-a-second-tree.md) showed just that.

**Fix.** Each store also keeps the head's UUID, which begins with hashes of the copy's directory and contents. The source is told it with the number. If its newest is that very copy, it adopts it again under a higher number.
Any other copy still waits for the site's next, or for `farsnap snapshot --allow-older`, and `status` says so.

**Tests.** `TestARestoredSourceAdoptsAgainTheSnapshotThatTheStoresHaveSeen`. `TestARestoredSourceAdoptsItsSnapshotAgainOnTheOperatorsWord` now deletes the copy that was shown, since only then is the word needed.
