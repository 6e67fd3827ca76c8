# A cancelled job's later removal loses

- **Found by** the second tester of the fixes to layers.
- **How it shows.** A file stays that another cancelled job had written earlier.
- **Cause.** A removal has no time, so it counts from the cancellation.
- **Test.** `e2e/bugs/layers/cancelled-jobs-later-removal-loses.sh`.

Open, and no fix was tried. It came with [dating each file by itself](cut-off-nodes-job-undoes-its-rerun.md). That stays, since the old bug destroyed a completed job's result.
