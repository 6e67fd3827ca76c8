# A nearly full disk hides a restored directory

- **Found by** the tester of the layers' fixes.
- **How it shows.** As [full-disk-hides-a-restored-directory](full-disk-hides-a-restored-directory.md), but the disk gets less room back than the log of renames has, and the directory is moved only after that. That fix caused it.
- **Cause.** After one failed write, `renameLog.save` in `layer/renames.go` only tries to write a second copy of the whole file. It appends nothing meanwhile, though there is room for that.
- **Test.** `e2e/bugs/layers/nearly-full-disk-hides-a-restored-directory.sh`.
- **Fix.** It keeps the records that it couldn't write, and appends them if it can't write the file afresh. `TestRenamesAreAppendedWhileTheLogHasNoRoomForACopy` shows it too.
- **Cost.** Those records stay in memory meanwhile, 13 MB at most.
