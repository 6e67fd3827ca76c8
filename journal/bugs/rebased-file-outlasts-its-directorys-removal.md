# A rebased file outlasts its directory's removal

- **Found by** the tester of the layers' fixes. It came with the fix of [removed-directory-takes-a-remade-file](removed-directory-takes-a-remade-file.md).
- **How it shows.** Jobs make and remove a file, a later snapshot has that path, and `DIR` is rebased. One job changes the snapshot's file, and another removes it with its directory and ends later. The next job finds both again.
- **Cause.** `isSnapshots` in `layer/history.go` takes any earlier mark without `Covers` for a removal of the snapshot's file. The history outlasts a rebase.
- **Test.** `e2e/bugs/layers/rebased-file-outlasts-its-directorys-removal.sh`.
- **Fix.** It also asks whether the manifest has the path as removed.
- **Cost.** Each copy builds a set of the removed paths.
