# The remedy for a restored deployment locks the workers out

**Found by** a tester of the operator's tools. The workers' key was replaced with `cert issue` and `cert revoke --superseded`, and the deployment's directory was later restored from a backup.
`status` then said that the list "lacks the revocation of" the workers' name, and to run `farsnap cert revoke` again. That revoked the key in use. Running jobs hung, and since no list undoes a
revocation, only a new key on every worker helps. Adding `--superseded` is no better, since the restored directory would spare the old key. A node that was revoked and given a new key goes the same way.

**Promise.** `status` gives a remedy for each problem, and the workers' key can be replaced while jobs run.

**Cause.** `Revocations.Lacks` (`internal/rpc/pki/revocations.go:101`) doesn't say that the revocation spared a key, or that the name has had a new one since. The remedy
(`internal/rpc/wire/reload.go:100`) dates a new revocation to now, which covers those. Copying a daemon's `revoked-kept.crl` over the CA's list and revoking the later names again works.

d25255d has no such remedy. Script: `e2e/bugs/operator/revoking-again-locks-the-workers-out.sh`.

**Fix.** The remedy is now to append the daemon's kept lists to the CA's, which restores each revocation with its own date and spared key. `cert revoke --superseded` refuses to spare a certificate that is
revoked. The script gained a branch that follows the new remedy, and requires the problem to end. It costs nothing.
A tester who didn't write the branch found the script stricter with it, but noted that, as before, it passes if `status` gives no remedy that it knows.

**Tests.** `TestAListFromARestoredAuthorityUndoesNoRevocation` and `TestRevokingReachesEveryCertificateOfAName`.
