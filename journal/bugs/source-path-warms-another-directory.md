# `warm` took a path for another

**Found by** a tester of Slurm and warming. With the tree at `/data` and a directory `data` in it, `warm /data/train` warmed `/data/data/train`.

**Cause.** An absolute path was tried from the top of the tree first, and as the source has it only if that failed.

**Fix.** Both readings are tried. If both name something, the path is refused with the way to say each, unless `--source-path` is given, which makes it the source's. Preferring the source's
reading was rejected: a script that followed `--help` would then warm other files in silence. Each absolute path now needs the source's path, which is one call.

**Test.** `TestWarmNeverTakesOnePathForAnother`, and `e2e/bugs/slurm/source-path-warms-another-directory.sh`.
