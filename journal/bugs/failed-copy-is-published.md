# A copy that had failed was published

Found by a tester of the source's answers. `cp -a` ran out of room and still set the top's times, so jobs read empty files. The cause and the fix are in [stalled-rsync-is-published](stalled-rsync-is-published.md).

Test: `directory.TestACopyMadeInPlaceIsNotAdopted`.

Script: `e2e/bugs/source-answers/failed-copy-is-published.sh`.
