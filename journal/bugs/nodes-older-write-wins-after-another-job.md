# A node's older write wins after another job's

- **Found by** the tester of the fixes to layers and Slurm. It was never released.
- **How it shows.** Two nodes write one file, a step apart. Another job changes it. At the first job's end, DIR can get the earlier node's version.
- **Promise.** `writable.md`: "Of two nodes that write one file, the later write wins".
- **Cause.** `isWanted` in `layer/receive.go` copies an `Own` path again only if its mark is another job's. So the first epilog does, and the second sees its own run there and sends nothing.
- **Fix.** Each node sends its version again, and the later write wins.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/nodes-older-write-wins-after-another-job.sh`.
- **Cost.** None.
