# A query undid another job's commit

- **Found by** the tester of jobs that write.
- **How it showed.** A job that only queried SQLite put the snapshot's database over a changed one.
- **Cause.** Each file in `upper` counted as a change.
- **Fix.** A copy-up whose attributes are the view's is compared with it byte by byte. A kept file whose ctime alone has changed is compared by a hash.
- **Test.** `TestOnlyChangesAreKept` and `e2e/bugs/layers/reading-job-overwrites-anothers-database.sh`.
- **Cost.** Such a file is read once more, and a job's start hashes what it has copied in. A job keeps its view until its copy ends.
