# A `DIR` without ACLs stripped a default ACL

- **Found by** the tester of clients and connectors.
- **How it showed.** The next job's files were open to all. It came with [the fix for a removed one](removed-default-acl-comes-back.md), and was never released.
- **Cause.** The copy couldn't store the ACL, and the copy in took that for its removal.
- **Fix.** The manifest has the style of each directory whose copy can't show it.
- **Test.** `TestADefaultACLOutlastsADirectoryWithoutACLs` and `e2e/bugs/layers/dir-without-acls-strips-a-default-acl.sh`.
- **Cost.** An entry for each such directory.
