# A list from `find -depth -print0` is refused as UTF-16

**Found by** a tester of the clients. `warm --from` refused the output of `find . -depth -print0`, and told the user to save it as UTF-8.

**Promise.** `--from` reads a list as from `find -print0`.

**Cause.** `hasStrayTop` allows `.` only as the first path (`internal/worker/warm/list.go:111`). With `-depth` it comes last.

**Script.** `e2e/bugs/slurm/finds-list-passes-for-utf-16.sh`. It is new since d25255d.

**Fix.** `.` or `/` may come anywhere, if all paths before it lie below it. **Test:** `TestUTF16WithoutAMarkIsNotTakenForTheWholeTree`.
