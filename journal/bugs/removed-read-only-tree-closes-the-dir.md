# A removed read-only tree closed `DIR`

- **Found by** the tester of jobs that write.
- **How it showed.** Every later job was refused.
- **Cause.** The replay lacked the job's `chmod`.
- **Fix.** It makes that too.
- **Test.** `TestKeptWrites` and `e2e/bugs/layers/removed-read-only-tree-closes-the-dir.sh`.
- **Cost.** None.
