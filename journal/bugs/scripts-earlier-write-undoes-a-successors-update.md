# A script's earlier write undid a successor's update

- **Found by** the tester of clients and connectors.
- **How it showed.** A script's empty file replaced what another node had filled and a later job had added to.
- **Cause.** The later job's mark replaced the one to which that write had lost.
- **Fix.** A mark of a running job on several nodes is kept when another job replaces it.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/scripts-earlier-write-undoes-a-successors-update.sh`.
- **Cost.** One more mark for each such path.
