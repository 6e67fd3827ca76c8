# A renewal makes a revoked key valid again

**Found by** a reader of the code, and shown by a fixer. A worker was revoked, and `deployment` was restored from an earlier backup. After `cert renew`, a node that had the revocation answered that key again.

**Promise.** Nothing undoes a revocation.

**Cause.** A list revoked serial numbers, and a name's certificates up to a date. The renewed one had a new number and a later date.

**Fix.** The list also has each key that the CA knew for the name, except one that `--superseded` spares. It costs about 90 bytes a key.
A key that the revoking directory never knew, or that an earlier release revoked, is still covered only by date or number. The steps in security.md for a restore cover those.

**Tests.** `TestARestoredDeploymentCantCertifyARevokedKeyAgain` and `e2e/bugs/operator/renewal-revives-a-revoked-key.sh`.
