# An earlier certificate keeps a dropped role

Found by the tester of the operator's tools.

When `init` takes a role from a node, its earlier certificate for the same key stays valid, and nothing says to revoke it. Put back from a backup, it passes `doctor` and lets a plain store retire another. `e2e/bugs/operator/earlier-certificate-keeps-a-dropped-role.sh` shows it.

**Promise.** A store cannot act for another node (`docs/security.md`).

**Cause.** `certify` in `internal/admin/deploy/write.go` only issues a new certificate. `certificate` in `internal/admin/doctor/doctor.go` looks only for missing roles.

Open.
