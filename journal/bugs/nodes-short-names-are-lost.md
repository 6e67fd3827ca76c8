# A node's files with short names were lost

- **Found by** the tester of clients and connectors. It was never released.
- **How it showed.** A job's two nodes wrote different files, `100`, `102` and so on, and then `101`, `103` and so on. The job succeeded, and `DIR` lacked 8 of the 20.
- **Cause.** `keyOf` in `layer/history.go` gave xxh3 the aspect as its seed. For short inputs a small seed only flips a few of their bits, so one path's mark was another's of another aspect.
  That joined paths of 3 bytes that differ in the last, of 7 that differ in the fourth, and a few of 8 and 16. A file then yielded to a later change "below" it.
- **Fix.** The aspect is part of what is hashed, as that many NULs after the path. A path's own mark keeps its key. The others are still read under the old key, if their save isn't `padded`.
- **Elsewhere.** An outgrown `keep` rule hashed a name with its directory's inode as the seed, and so could leave out a file of the next directory. That is fixed likewise.
  A reading list's `Alias` has the pattern too, and is left, since a false match there costs only time. The other seeds are hashes, or guard checksums.
- **Tests.** The script, `TestNoPathHasAnothersMark`, `TestASeededMarkCountsUntilALaterOne` and `TestAnArrivalIsNoOtherName`.
- **Cost.** A second hash for each look at the history. Marks that were stored before the fix can still be mistaken, by a job that had started before their save.
  An agent of cbeea918 doesn't see the new marks of a directory's contents or of a mode.
