# One unreadable directory keeps a snapshot from being adopted

A tester of the source's answers left it as a lead. Script: `e2e/bugs/source-answers/unreadable-directory-stops-the-walk.sh`.

The `directory` driver's walk ended at a directory or inode that was damaged, or that the source might not open. Jobs kept the last snapshot.

**The fix.** After such an error the driver waits 10 s if it was a disk's, and walks again to find each directory that still fails. Those are *unlisted*: they have no names, and every call in them gives `EIO`.
A damaged inode makes its directory unlisted, since a listing without it would be wrong. The catalog indexes them, and `status` names them. Each interval tries them again, and once one reads, the same match is adopted as a new snapshot.

A snapshot's UUID has a digest of its walk. So a walk that holds it again, or audits it, keeps out of what the listing has as unlisted, whatever reads by then.

**The tests.** `directory.TestADamagedDirectoryFailsOnlyItself`, `catalog.TestUnlistedDirectoriesAreIndexed`.

**The cost.** Such a snapshot takes up to two more walks, and 10 s. A job that was pinned on it keeps the errors. An unreadable top still stops adoption.
