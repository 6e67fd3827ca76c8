# The top's group wasn't kept

- **Found by** the tester of clients and connectors.
- **How it showed.** The next job had the new mode with the old group.
- **Cause.** The manifest had only the mode and ACLs.
- **Fix.** It has the group too.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/tops-group-isnt-kept.sh`.
- **Cost.** None.
