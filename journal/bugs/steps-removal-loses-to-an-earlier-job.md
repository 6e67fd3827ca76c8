# A step's removal lost to an earlier job

- **Found by** the tester of clients and connectors.
- **How it showed.** The file came back.
- **Cause.** Each survey dropped the number of the copy that had saved a removal or a directory.
- **Fix.** It is carried over.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/steps-removal-loses-to-an-earlier-job.sh`.
- **Cost.** None.
