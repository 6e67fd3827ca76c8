# A cancelled array keeps the earlier write

- **Found by** the tester of the fixes to layers and Slurm. It was never released.
- **How it shows.** Two tasks are cancelled, and write one file 12 and 15 s later, within `KillWait`. `DIR` gets whichever is copied first, often the earlier, and the other's layer stays unsaved. The jobs' logs don't say so.
- **Promise.** `writable.md`: "the later to end wins, whichever is copied first".
- **Cause.** `endOfRun` in `slurm/writable.go` takes Slurm's `EndTime`, which is the time of the cancel. `hasNewer` in `layer/receive.go` then takes the other task's write for one made after the job's end.
- **Fix.** For each file, a Slurm job's end is no earlier than its last write there.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/cancelled-array-keeps-the-earlier-write.sh`.
- **Cost.** None.
