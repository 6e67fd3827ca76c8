# A failed copy passed for a renamed one

**Found by** a tester of the drivers' fixes. `tar` in place ran out of room, and the script then touched a file beside the copy. Jobs read cut files with no error. It shows with `follow = "copies/*/data"` while the source is up, and with `copies/*` if it was down meanwhile. d25255d has it too.

**Promise.** B1, B3, DIR4.

**Cause.** Where no watch heard how a directory came to be, `renameOf` (`internal/source/driver/directory/whole.go:90-93`) takes any change to the parent within 10 ms of the top's ctime for a rename. `tar` and `cp -a` set the top's times last even when they fail.

**Test.** `e2e/bugs/drivers/failed-copy-passes-for-renamed.sh`.

**Fix.** A name that was made beside the copy since would explain the parent's mtime, so that is then no sign of a rename. What remains is in [stalled-rsync-is-published](stalled-rsync-is-published.md).
Test: `directory.TestACopyMadeInPlaceIsNotAdopted`.
