# The source deletes a folder named backup

Found by the tester of the operator's tools.

Each start of the source deletes `backup/` in `source.dir`, with whatever the operator has put there, such as the backup of the CA's key. `e2e/bugs/operator/source-deletes-the-sites-backup.sh` shows it.

**Promise.** The source deletes only what it made (`docs/drivers.md`).

**Cause.** `Load` in `internal/source/catalogcopy/copy.go` removes its scratch directory whole, and that is named `backup`. By the code, `spare` and `incoming` in `source.dir`, and `reserve`, `incoming` and the files of `lists` in `node.dir`, go likewise: no daemon checks that a directory which is new to it lacks its names.

Open.
