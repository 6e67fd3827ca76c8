# If the working directory has a mount named like a top directory of the tree, `warm --from` a recorded list warms that mount's files, and exits with 0

**Found by** the tester of the clients. With `--subtree data` mounted at `~/data`, the line `data/shard` warmed that mount's old version. With the whole tree mounted there, `data/train/t` meant `/train/t`.

**Promise.** A recorded list is from the top of the tree, for use outside a view. A path that names two things is an error.

**Cause.** `writePaths` in `internal/worker/job/record.go` writes relative lines, and `locate` in `internal/worker/warm/locate.go` prefers a local reading without trying the other. By the code, `WarmAs` does so too, for the sweep's paths in `/`.

**Script.** `e2e/bugs/reads/recorded-list-warms-a-mounts-files.sh`.

**Fix.** A relative line that leads into a mount from outside is also looked up from the top of the tree. If it names another file there, it is a bad line.

**Test.** `TestALineThatNamesAnotherFileFromTheTopIsRefused`.

**Cost.** A second lookup for each such line. One that is meant for the mount needs `./` once its file has changed.
