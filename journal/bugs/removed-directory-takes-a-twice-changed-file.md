# A removed directory takes a twice changed file

- **Found by** the tester of the layers' fixes.
- **How it shows.** As [removed-directory-takes-a-remade-file](removed-directory-takes-a-remade-file.md), but two jobs that overlap change the new file before the remover ends. `DIR` loses the file, which the remover never saw.
- **Cause.** `isSnapshots` in `layer/history.go` forgets that a file is new once its last mark is a rival's. The second change gets a mark with `Covers`, and `clear` takes it.
- **Test.** `e2e/bugs/layers/removed-directory-takes-a-twice-changed-file.sh`.
- **Fix.** A rival's mark of a new file counts too. `TestOverlappingChanges` has the case "even by two jobs at once".
- **Cost.** None beyond that of the first fix.
