# Many renames hide a restored directory

- **Found by** the tester of the layers' fixes. The fix of [restart-hides-a-restored-directory](restart-hides-a-restored-directory.md) leaves it.
- **How it shows.** A script renames a thousand files some 200 times each. It then moves a saved directory away, another node writes a file at that path, and the script moves it back. The agent is restarted before the next copy. The job succeeds, and `DIR` keeps the other's file.
- **Cause.** `renameLog.write` in `layer/renames.go` adds two records for each rename, even of names that it has. From 400,000 on it drops all new ones, and the next witness takes the log for whole.
- **Test.** `e2e/bugs/layers/many-renames-hide-a-restored-directory.sh`.

Open.
