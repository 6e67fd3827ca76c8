# A script's clean-up removes another node's later result

- **Found by** the tester of the fixes to writable layers.
- **How it shows.** A batch script removes the snapshot's old results, and a step then writes new ones on two nodes. The job is COMPLETED, but the second node's result is gone. ca881442 kept both.
- **Promise.** A job's changes are kept in `DIR` (docs/writable.md).
- **Cause.** A change is dated by the end of the step whose copy takes it out. The removal came before the step began, but counts as later than the other node's write.
- **Test.** `e2e/bugs/layers/scripts-clean-up-removes-another-nodes-result.sh`.

Open.
