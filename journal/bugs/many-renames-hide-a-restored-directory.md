# Many renames hide a restored directory

- **Found by** the tester of the layers' fixes. The fix of [restart-hides-a-restored-directory](restart-hides-a-restored-directory.md) left it.
- **How it shows.** A script renames a thousand files some 200 times each. It then moves a saved directory away, another node writes a file at that path, and the script moves it back. The agent is restarted before the next copy. The job succeeds, and `DIR` keeps the other's file.
- **Cause.** The log in `layer/renames.go` added two records for each rename, even of names that it had. From 400,000 on it dropped all new ones, and the next witness took it for whole.
- **Fix.** Once over half of the file is outdated, it is replaced by one with the last record of each name.
- **Tests.** `TestManyRenamesPushNoOtherOutOfTheLog` and `e2e/bugs/layers/many-renames-hide-a-restored-directory.sh`.
- **Cost.** The file may reach 13 MB. At 400,000 different names the log forgets as the witness does: first those that were moved away, and all if 300,000 remain. The next witness takes each logged name for one that was moved away, so it drops them all if it reaches that limit itself.
