# A relative `--farsnap-warm` that is submitted from inside a view warms that path from the tree's top, and the job starts cold without a word

**Found by** the tester of the clients. In a view's `vision`, `--farsnap-warm=data` warmed `/data`, where `farsnap warm data` warms `/vision/data`. By the code, `--farsnap-warm=.` warms the whole tree.

**Promise.** A path inside a view means that file. If an input isn't warmed, the job's log says so.

**Cause.** `inputsOf` in `internal/worker/slurm/inputs.go` doesn't look at the directory of submission, as `take_writable` in the plug-in does. `subtreesOf` doesn't either.

**Script.** `e2e/bugs/slurm/relative-warm-path-warms-other-files.sh`.

Open.
