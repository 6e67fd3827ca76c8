# An earlier certificate kept a dropped role

Found by the tester of the operator's tools. Script: `e2e/bugs/operator/earlier-certificate-keeps-a-dropped-role.sh`.

A node lost its catalog role. Its earlier certificate, put back from a backup, still retired another store.

**The cause.** `init` only issued a new certificate for the same key.

**The fix.** It also revokes each of that machine's certificates that has a role which it has lost, and reports every machine as changed, since all need the list.

**The test.** `TestADroppedRoleRevokesTheCertificatesThatHadIt`.

**The cost.** That machine is cut off from those that have the list until it has its own new files.
