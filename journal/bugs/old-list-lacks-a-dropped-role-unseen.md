# An old revocation list lacked a dropped role unseen

**Found by** the tester of the operator's tools. Script: `e2e/bugs/operator/old-list-lacks-a-dropped-role-unseen.sh`.

A node lost a role, so `init` revoked its earlier certificate. A list from before that was copied back, and `status` said nothing.

**Cause.** Serial numbers were compared only if no name had ever been revoked, and `init` revokes by serial number alone.

**Fix.** They are always compared. The remedy that `status` gives, appending the kept lists, restores them too.

**Test.** `TestAListThatLacksOnlyASerialNumberIsNamed`, and the script.
