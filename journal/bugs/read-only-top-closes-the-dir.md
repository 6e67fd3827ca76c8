# A read-only top closed `DIR`

- **Found by** the tester of jobs that write.
- **How it showed.** Every later job was refused.
- **Cause.** The top's mode wasn't kept.
- **Fix.** The manifest has it, and the replay opens a top that is the user's.
- **Test.** `TestOnlyChangesAreKept` and `e2e/bugs/layers/read-only-top-closes-the-dir.sh`.
- **Cost.** None.
