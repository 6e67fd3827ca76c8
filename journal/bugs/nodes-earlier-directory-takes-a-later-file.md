# A node's earlier directory took a later file

- **Found by** the tester of clients and connectors.
- **How it showed.** A draft came back in the place of another node's result.
- **Cause.** Nodes were compared by their writes' times only at the same path, and elsewhere by their copies' times.
- **Fix.** One function judges every mark, above and below a path too.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/nodes-earlier-directory-takes-a-later-file.sh`.
- **Cost.** None.
