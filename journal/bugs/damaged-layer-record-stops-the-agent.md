# One damaged record stopped the agent

- **Found by** a reading of the code.
- **How it showed.** The advice to remove it deleted the job's writes.
- **Cause.** `Open` failed for all, and took a missing record for a layer without a job.
- **Fix.** The record has two copies. If both are lost, that layer is unsaved, and root can copy it out. A marker says which layers may be removed.
- **Test.** `TestTheLifeOfALayer`.
- **Cost.** One more small write at each change of state.
