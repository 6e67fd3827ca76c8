# A save blames a path that was mended

- **Found by** the tester of the fixes for a Slurm job's `DIR`.
- **How it shows.** A job's `DIR` has a link on its way, and its disk turns read-only. The user points the link at an empty disk, and runs `layers save` as told. That fails each time, and calls the given path read-only, though it is writable. Nothing is lost: `--to` with the same path works.
- **Cause.** The receiver goes to `Resolved`, but the message in `layer/end.go` names `Keep`, and doesn't mention `--to`.
- **Since** [the fix for a repointed link](repointed-link-takes-a-running-jobs-writes.md). Before it the save went to the new disk.
- **Test.** `e2e/bugs/layers/save-blames-a-mended-path.sh`.
- **Fix.** The message names the directory that was tried, and `--to`.
- **Cost.** Such a save still takes `--to`, and a job that is running then fails, with its layer unsaved.
