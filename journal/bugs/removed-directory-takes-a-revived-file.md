# A removed directory takes a revived file

- **Found by** the tester of the layers' fixes.
- **How it shows.** As [removed-directory-takes-a-twice-changed-file](removed-directory-takes-a-twice-changed-file.md), but the first of the two jobs that overlap removes the new file. `DIR` loses the second one's version, which the directory's remover never saw.
- **Cause.** `isSnapshots` in `layer/history.go` took a rival's mark of a removal for that of the snapshot's file, though the job had started without that. The change got a mark with `Covers`, and `clear` took it.
- **Fix.** A removal's mark says whether the removed file was itself new. Taking every revived file for new would be simpler, but a changed file of the snapshot's would then outlast its directory's removal.
- **Tests.** Two cases of `TestOverlappingChanges`, from "or revived after another's removal", and `e2e/bugs/layers/removed-directory-takes-a-revived-file.sh`.
- **Cost.** An optional field in `history.json`. A mark from before the upgrade lacks it.
