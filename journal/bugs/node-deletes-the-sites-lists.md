# A node deletes files that it did not make

Found by the tester of the operator's tools.

If `node.dir` is a directory that the site also uses, such as the top of a disk, the node deletes all of `reserve/` and the files in `lists/` there. `e2e/bugs/operator/node-deletes-the-sites-lists.sh` shows it.

**Promise.** The manual asks only for "the node's data, on a local disk", and `doctor` is to name each problem.

**Cause.** `dropOldTrees` in `internal/node/upgrade.go` takes any `reserve` for an earlier release's. `loadList` in `internal/meta/lists/disk.go` calls a file of any other name damaged, and it is removed.

Open.
