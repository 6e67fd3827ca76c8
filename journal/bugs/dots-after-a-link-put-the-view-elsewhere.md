# `..` after a link puts the view elsewhere

**Found by** a tester of the clients. In a linked directory, `run --at "$PWD/../data"` covered the `data` beside the link. The command read the worker's own files at the path that it had given, and succeeded. That breaks MOUNT2.

**Cause.** `job.Prepare` cleans the path as text, and the kernel follows the link first.

**Script.** `e2e/bugs/jobs/dots-after-a-link-put-the-view-elsewhere.sh`.

**Fix.** `abspath.Of` follows links up to the last `..`. It also replaces `filepath.Abs` for `mount`, for Slurm's `--at` and for `--config`, where `../x.toml` in a linked directory put the config's relative paths elsewhere. The tests are the script and `abspath.TestDotsGoUpFromWhereALinkLeads`.

**Cost.** None.
