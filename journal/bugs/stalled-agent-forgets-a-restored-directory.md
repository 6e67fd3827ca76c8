# A stalled agent forgets a restored directory

- **Found by** the tester of the layers' fixes.
- **How it shows.** As [many-files-hide-a-restored-directory](many-files-hide-a-restored-directory.md), but with 20,000 temporary files while the agent is paused. It had heard the renames before that.
- **Cause.** The kernel's queue overflows, and `listen` in `layer/witness.go` calls `begin` for each of that user's layers.
- **Test.** `e2e/bugs/layers/stalled-agent-forgets-a-restored-directory.sh`.
- **Fix and cost.** Those of the other.
