# A removed directory takes a revived file

- **Found by** the tester of the layers' fixes.
- **How it shows.** As [removed-directory-takes-a-twice-changed-file](removed-directory-takes-a-twice-changed-file.md), but the first of the two jobs that overlap removes the new file. `DIR` loses the second one's version, which the directory's remover never saw.
- **Cause.** `isSnapshots` in `layer/history.go` takes a rival's mark of a removal for that of the snapshot's file, though the job had started without that. The change gets a mark with `Covers`, and `clear` takes it.
- **Test.** `e2e/bugs/layers/removed-directory-takes-a-revived-file.sh`.

Open.
