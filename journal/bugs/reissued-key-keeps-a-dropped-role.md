# A reissued key kept a role that its machine had lost

Found by the tester of the operator's tools. Script: `e2e/bugs/operator/reissued-key-keeps-a-dropped-role.sh`.

A revoked catalog node came back as a plain store. `cert issue` gave it the catalog role again, and it retired another store.

**The cause.** `issue` and `renew` copied the roles of the last certificate, and `init` leaves a revoked one alone.

**The fix.** Both take the roles from the machine's config. `doctor` warns of a certificate with a daemon's role that its config doesn't need.

**The test.** `TestANewKeyHasOnlyTheDescribedRoles`.

**The cost.** None.
