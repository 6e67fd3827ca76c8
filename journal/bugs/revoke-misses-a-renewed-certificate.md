# cert revoke misses a renewed certificate

Found by a tester of the operator's tools. The script is `e2e/bugs/operator/revoke-misses-a-renewed-certificate.sh`. Lines are those of d25255d.

**How it showed.** The deployment's directory is backed up after `init`, as the manual says. `cert renew` is run and its certificates are copied out. Later the backup is restored.
`cert revoke w2` succeeds, `cert list` calls it revoked, and the list reaches every daemon. `w2` goes on starting jobs and reading, with the very key that was revoked.
It showed 2 of 2; the control, without the restore, passed.

**The promise.** SEC15: `cert revoke` covers every certificate that the name has had.

**The cause.** The list has only serial numbers (`internal/rpc/pki/authority.go:136`), taken from the copies in `ca/issued` (`internal/admin/deploy/certificates.go:151`), and a backup lacks
the later ones. The manual doesn't say to back up again after `cert renew` or `cert issue`. This differs from `operator/later-list-undoes-a-revocation.sh`: no list here is older than another.

**The fix.** The list has an extension that revokes a name up to a time. `--superseded` spares the current key there. A certificate made in the second of a revocation starts a second later,
so it is good at once. This relies on the CA's clock not having gone back since the forgotten certificate was made. Earlier releases ignore the extension.

**Test.** `TestAListFromARestoredAuthorityUndoesNoRevocation`.
