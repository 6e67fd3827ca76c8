# A subdirectory gained a default ACL

- **Found by** the tester of clients and connectors.
- **How it showed.** The next job's private files there were open to the user whom the parent's ACL names.
- **Cause.** At the copy in, a new directory inherited it.
- **Fix.** [The manifest lists](removed-default-acl-comes-back.md) the directories that must have none.
- **Test.** `TestADefaultACLStaysAsItsJobLeftIt` and `e2e/bugs/layers/subdirectory-gains-a-default-acl.sh`.
- **Cost.** None.
