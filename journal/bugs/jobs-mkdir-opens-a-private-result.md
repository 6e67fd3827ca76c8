# A job's `mkdir` opened a private result

- **Found by** the tester of the fixes to layers.
- **How it showed.** Another job's closed directory of that name got the later job's mode, with its files still in it.
- **Cause.** A new directory replaced the other's style.
- **Fix.** A directory that two layers have made stays closed to those whom either keeps out. Only a later `chmod` opens it.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/jobs-mkdir-opens-a-private-result.sh`.
- **Cost.** Outside Slurm nothing tells a `chmod` of a new directory from its `mkdir`, so that opens none.
