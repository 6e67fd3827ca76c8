# A node's files with short names were lost

- **Found by** the tester of clients and connectors. It was never released.
- **How it showed.** A job's two nodes wrote different files, `100`, `102` and so on, and then `101`, `103` and so on. The job succeeded, and `DIR` lacked 8 of the 20.
- **Cause.** `keyOf` in `layer/history.go` gave xxh3 the aspect as its seed. For short inputs a small seed only flips a few of their bits, so one path's mark was another's of another aspect.
  That joined paths of 3 bytes that differ in the last, of 7 that differ in the fourth, and a few of 8 and 16. A file then yielded to a later change "below" it.
- **Fix.** A mark says which aspect it is of. One whose key is taken by another aspect gets a spare key.
- **What failed.** New keys for all marks but a path's own. [An earlier agent then undid a chmod](earlier-agent-undoes-a-chmod.md).
- **Elsewhere.** An outgrown `keep` rule hashed a name with its directory's inode as the seed, and so could leave out a file of the next directory. It now hashes both as text, and still reads the old hashes.
  A reading list's `Alias` has the pattern too, and is left, since a false match there costs only time. The other seeds are hashes, or guard checksums.
- **Tests.** The script, `TestNoPathHasAnothersMark`, `TestAMarkWithoutItsKindKeepsItsKey` and `TestAnArrivalIsNoOtherName`.
- **Cost.** A second hash for each look at the history, and six bytes for each mark. Marks that an agent of cbeea918 has stored can still be mistaken for each other, by a job that had started before their save.
  An outgrown rule's chance of a false match among its 32-bit hashes doubles, to 4% with 32 arrivals and 3 million names.
