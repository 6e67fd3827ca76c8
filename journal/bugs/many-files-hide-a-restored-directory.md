# Many files hide a restored directory

- **Found by** the tester of the layers' fixes.
- **How it shows.** A script moves a saved directory away, another node writes a file at that path, and the script moves it back. It then makes 140,000 temporary files before the next copy. There is no fault. The job succeeds, and `DIR` keeps the other's file.
- **Cause.** When `makeRoom` in `layer/witness.go` fails, `begin` drops all that the witness has heard. Nothing else shows those renames to the copy, though the log of renames still has them.
- **Test.** `e2e/bugs/layers/many-files-hide-a-restored-directory.sh`.
- **Fix.** A witness that begins again starts from the log's names, as one does after a restart. `TestAWitnessThatBeginsAgainKeepsItsRenames` shows it too.
- **Cost.** Such a name may have changed until then, so a job whose other node wrote that path meanwhile fails as unordered. Above 200,000 renamed names, they are still forgotten.
