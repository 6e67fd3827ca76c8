# A hard-linked file can't be written

- **Found by** the tester of the record, with seed 210001, which broke `pinned-stays` and `never-silent` in one call. It was never released.
- **How it shows.** A `--writable` job opens a file with two names for writing, and gets "Too many links", with or without a `DIR`. `writable.md` says so.
- **Promise.** A job can write just where its user could at the source.
- **Cause.** `judgeCopyUp` in `fusefs/copyup.go` refuses on purpose, since [the write would part the names](write-parts-hard-links.md).
- **Test.** `e2e/bugs/layers/hard-linked-file-cant-be-written.sh`.

Open.
