# A job on a new squashfs image read the old one's bytes

Found by a tester of the source's answers. squashfs copies the ctime from the mtime, and the diff trusted it. Times are now trusted only on file systems known to keep a ctime. Other images are checksummed, and are ordered as copies are,
so a higher number with a lower newest mtime is no longer refused.

Test: `directory.TestAnImageIsComparedByItsBytes`. Cost: each such image is read in full.

Script: `e2e/bugs/source-answers/squashfs-keeps-old-bytes.sh`.
