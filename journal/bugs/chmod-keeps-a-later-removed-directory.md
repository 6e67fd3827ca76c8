# A `chmod` kept a directory that was removed later

- **Found by** the tester of clients and connectors.
- **How it showed.** The next job found the removed files.
- **Cause.** Such a copy left no mark, so it passed for another job's new file.
- **Fix.** A `chmod` has a mark of its own, which says that the contents are the snapshot's.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/chmod-keeps-a-later-removed-directory.sh`.
- **Cost.** None.
