# A later list undid a revocation

**Found by** a tester who read farsnap beside its libraries. One worker was revoked, and later another from a backup of the deployment's directory. That list let the first in again.

**Cause.** Daemons took any list that was no shorter for a newer one. At a restart they took whatever was in the file.

**Fix.** What is in force is the union of all signed lists that a daemon has seen. It keeps them in `revoked-kept.crl` in its own directory, and a list that lacks something is a problem in
`status`, as is a certificate or key that won't load. A list that was in force for under two seconds isn't kept. A machine that never had the first list can't know of it.

**Test.** `TestAListFromARestoredAuthorityUndoesNoRevocation`, and `e2e/bugs/operator/later-list-undoes-a-revocation.sh`.
