# The recipe for a ZFS rollback costs the datasets below it too

Found by the tester of the core. Script: `e2e/bugs/zfs/rollback-recipe-loses-the-childrens-files.sh`.

One dataset is rolled back by the recipe of `docs/zfs.md`. At the source's next start, a running job loses the changed cold files of every dataset below it, which weren't rolled back. For the top, that is the whole tree.

**Promise.** "Running jobs then get errors for that dataset's cold files" (`docs/zfs.md`).

**Cause.** The recipe has `zfs list -r`, which suits `zfs destroy -r`, but a rollback never reaches children. The running source doesn't notice that the tags of a snapshot which still exists have gone, and doesn't put them back. At its next start, `inventory` in `internal/source/driver/zfs/inventory.go` takes those snapshots for strays, and they are destroyed.

**Fix.** A rollback has its own recipe, which releases only that dataset's holds. Putting released tags back would have undone both recipes.

**Test.** The script.
