# A machine added after the backup couldn't be revoked

**Found by** a tester of the workers' fixes. After a restore of the deployment, `cert revoke` refused a worker that was added since the backup. The message leads to a way round: describe it again, and run `init`.

**Promise.** `cert revoke` covers every certificate of a name, even those that a restored deployment doesn't know.

**Cause.** `internal/admin/deploy/certificates.go:158` wants a directory or a certificate for the name, though a revocation by name needs neither.

**Script.** `e2e/bugs/jobs/later-machine-cant-be-revoked.sh`. d25255d has it too.

**Fix.** An unknown name is revoked all the same, which harms no later certificate. The command still fails, since it may be a typing mistake, and says what it did. The script is the test.
