# A rotated copy that was brought up to date was passed over in silence

**Found by** a tester of the drivers' fixes. The oldest copy was hidden, updated by `rsync -a` and renamed to `copy.0`. Its news was a `chmod 600`. `snapshot --wait` succeeded, `status` had no problem, and new jobs still saw mode 644. d25255d fails the script too.

**Promise.** TREE13, TREE14, DIR4.

**Cause.** A directory that was there before counts as newer only if it has a later mtime or a higher number (`internal/source/driver/directory/age.go:108`). Otherwise `checkNew` (`adopt.go:188`) calls it unchanged, which is never reported.

**Test.** `e2e/bugs/drivers/recycled-copy-is-passed-over.sh`.

**Fix.** A directory that was written to and renamed again is refused only if its files are older than the last copy's, and `status` then says so. Test: `directory.TestARecycledCopyWithOnlyANewModeIsAdopted`.
