# A job that changed nothing undid another's writes

- **Found by** the tester of jobs that write.
- **How it showed.** A file that one job had put in the place of a directory was deleted when an idle job ended.
- **Cause.** Every copy made all of its directories again.
- **Fix.** A directory is written only if it differs from what the job started with, or a changed file needs it.
- **Test.** `TestKeptWrites` and `e2e/bugs/layers/idle-job-undoes-anothers-writes.sh`.
- **Cost.** None.
