# A stale change outlasts its directory's removal

- **Found by** the tester of the layers' fixes.
- **How it shows.** One job removes a directory, and another appends to the snapshot's file in it. While both run, others remove that file, make it again and remove it again. The directory's remover ends last, and the changed file stays. The fix of [removed-directory-takes-a-revived-file](removed-directory-takes-a-revived-file.md) caused it.
- **Cause.** `isRemade` in `layer/history.go` trusts the last mark's `WasNew`, even for a job that started before the snapshot's file was removed.
- **Test.** `e2e/bugs/layers/stale-change-outlasts-its-directorys-removal.sh`.

Open. That fix stays, since the bug before it lost a file, and this one only keeps one. Recording the save that first removed the snapshot's file may mend it, and wasn't tried.
