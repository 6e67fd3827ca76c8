# A later removal lost to an earlier write

- **Found by** the tester of jobs that write.
- **How it showed.** A removed file came back with another job's edit.
- **Cause.** A whiteout removed a kept file only if this layer had had it.
- **Fix.** Each new whiteout is a change. That of a directory also removes earlier jobs' versions of the snapshot's files in it.
- **Test.** `TestOnlyChangesAreKept` and `e2e/bugs/layers/later-removal-loses-to-an-earlier-write.sh`.
- **Cost.** None.
