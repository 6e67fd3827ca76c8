# A file that was left open undid a successor's update

- **Found by** the tester of clients and connectors.
- **How it showed.** After `srun cmd >file`, the job's end undid what a later job had added.
- **Cause.** A file that is open for writing has no trusted ctime, and had no digest, so it counted as written at each copy.
- **Fix.** A step's copy notes a digest of each file that it saves, and the ctime of that write.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/open-file-undoes-a-successors-update.sh`.
- **Cost.** A step's copy reads each changed file twice.
