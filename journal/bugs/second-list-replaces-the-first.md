# A second list replaces the first

**Found by** a tester of the clients. `warm --from train.txt --from val.txt` exited 0 with the first list's files cold. So did `warm env --from "$LIST"` with that variable unset. That breaks WARM1 and WARM6.

**Cause.** In `takesPaths` the flag is one string, and an empty one means none.

**Script.** `e2e/bugs/clients/second-list-replaces-the-first.sh`.

**Fix.** Both are refused, with status 2.

**Test.** `TestNoListIsDroppedInSilence`, in `cmd/farsnap`.
