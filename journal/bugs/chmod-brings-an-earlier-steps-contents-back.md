# A `chmod` brought an earlier step's contents back

- **Found by** the tester of clients and connectors.
- **How it showed.** A script's `chmod -R` put its node's older checkpoint over another node's.
- **Cause.** Only files that were copied in had a digest, so any new ctime of one that a step had saved counted as a write.
- **Fix.** A step's copy notes a digest of each file that it saves, and the ctime of that write.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/chmod-brings-an-earlier-steps-contents-back.sh`.
- **Cost.** A step's copy reads each changed file twice.
