# verify --listing lists nothing under the directory driver

Found by a tester of the operator's tools. The script is `e2e/bugs/operator/verify-listing-lists-nothing.sh`. Lines are those of d25255d.

**How it showed.** A plain copy is adopted, and then loses one file and gains another in a subdirectory. `verify --listing` says "sound: the newest matches the file system".
It showed 2 of 2; the control, with the copy untouched, passed. So the one tool that could show a half-made copy that was published, or a walk that missed names, vouches for it.

**The promise.** OPS9: `--listing` compares the newest snapshot with a full listing.

**The cause.** `internal/source/audit.go:35` compares the catalog with the driver's `Scan`. `internal/source/driver/directory/changes.go:34` answers that from the manifest from which the
catalog was made, and looks only at the top. A fix might walk the snapshot for the audit, or report `unchecked`.

**The fix.** The audit first has the driver walk the snapshot and compare it with the manifest. Test: `directory.TestAnAuditLooksAtTheFileSystem`.
