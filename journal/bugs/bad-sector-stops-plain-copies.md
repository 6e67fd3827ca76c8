# One bad sector kept a copy from being adopted

Found by a tester of the source's answers. Any read error ended the checksums. The block is now marked as unread, and only its reads fail. Once the disk is mended it reads, with the file's ctime as its only check. Over 1,024 bad blocks still fail the adoption.

Test: `directory.TestABadBlockFailsOnlyItsOwnReads`.

Script: `e2e/bugs/source-answers/bad-sector-stops-plain-copies.sh`.
