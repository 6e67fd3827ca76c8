# Root's next job opened a closed directory

- **Found by** the tester of clients and connectors.
- **How it showed.** Root's `chmod` of another user's directory was gone in the next job, whose copy then opened it in `DIR`.
- **Cause.** The copy in left all other users' directories as they were.
- **Fix.** The manifest lists those that root has restyled.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/roots-next-job-opens-a-closed-directory.sh`.
- **Cost.** None.
