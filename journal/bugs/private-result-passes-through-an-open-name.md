# A private result passed through an open name

- **Found by** the tester of clients and connectors.
- **How it showed.** Another user read files that were bound for a closed directory.
- **Cause.** Each got its mode at `.farsnap-layer/part`, which anybody could reach.
- **Fix.** `.farsnap-layer` is closed to all but its user, also in an older `DIR`.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/private-result-passes-through-an-open-name.sh`.
- **Cost.** None.
