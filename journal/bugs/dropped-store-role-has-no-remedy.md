# A dropped store role had no remedy that worked

Found by the tester of the operator's tools. Script: `e2e/bugs/operator/dropped-store-role-has-no-remedy.sh`.

`status` said to start a node that was running, or to run `retire --dead`, which was refused.

**The cause.** It knew the error of a missing service, but not that of a certificate without the role.

**The fix.** It knows both, for stores and for mirrors.

**The test.** `TestAStoreWhoseCertificateLacksTheRoleIsNotCalledDown`.

**The cost.** None.
