# A restored copy lost to an earlier job

- **Found by** the second tester of the fixes to layers.
- **How it showed.** A file that the later job had put back with `cp -p` was no change.
- **Cause.** No first block was noted for a file that was copied in.
- **Fix.** It is.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/restored-copy-loses-to-an-earlier-job.sh`.
- **Cost.** None.
