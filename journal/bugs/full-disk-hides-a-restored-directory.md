# A full disk hides a restored directory

- **Found by** the tester of the layers' fixes. The fix of [restart-hides-a-restored-directory](restart-hides-a-restored-directory.md) leaves it.
- **How it shows.** While `agent.dir` is full, a script moves a saved directory away, another node writes a file at that path, and the script moves it back. The disk gets room, and the agent is restarted before the next copy. The job succeeds, and `DIR` keeps the other's file.
- **Cause.** `renameLog.write` in `layer/renames.go` drops the records of a failed write. It doesn't try again, and the next witness can't tell that any are missing.
- **Test.** `e2e/bugs/layers/full-disk-hides-a-restored-directory.sh`.

Open.
