# Any user of the machine can read the catalog

Found by the tester of the operator's tools.

If `source.dir` or `node.dir` existed before, as a mount point does, and the daemon runs with the usual umask and not under the shipped unit, every user of that machine can read the catalog, with the names in closed directories. `e2e/bugs/operator/any-user-reads-the-catalog.sh` shows it.

**Promise.** Users learn only what the source allows (`docs/security.md`). The daemons may run "under any supervisor".

**Cause.** `Take` in `internal/base/dirlock` closes only a directory that it makes. Pebble makes `catalog/v2` with mode 0755, and its files with 0666 less the umask (`internal/catalog/database.go`). Only the units set `UMask=0077`, and `doctor` does not look. The store, the control state and the second place are closed.

Open.
