# A stale ACL waits for the recheck

**Found by** the tester of suspected bugs. Script: `e2e/bugs/source/stale-acl-waits-for-the-recheck.sh`.

After an upgrade from d25255d, a user read in a new view what ZFS denies, until the site took another snapshot.

**Cause.** The recheck went on only within a diff.

**Fix.** While it is due, each round adopts the site's newest snapshot again if there is no other. A large tree still takes a round for each two million files.

**Test.** `TestTheSitesNewestCanBeAdoptedAgain`.
