# A cut-off node's job undid its rerun

- **Found by** the tester of clients and connectors.
- **How it showed.** A cancelled job that still wrote its log replaced its rerun's result with half of one.
- **Cause.** All of a cancelled job's files were dated by its last write to any.
- **Fix.** Each is dated by the job's end or its own last write, whichever is later.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/cut-off-nodes-job-undoes-its-rerun.sh`.
- **Cost.** A change that may have come before or after the rerun leaves the cancelled job's layer unsaved.
