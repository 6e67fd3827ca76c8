# A new directory passed for a whole copy

Found by a tester of the source's answers. `mkdir -m` leaves a ctime after the mtime, so an empty tree was published. The cause and the fix are in [stalled-rsync-is-published](stalled-rsync-is-published.md).

Test: `directory.TestACopyMadeInPlaceIsNotAdopted`.

Script: `e2e/bugs/source-answers/mkdir-passes-for-whole-copy.sh`.
