# The ACLs of a view's top weren't kept

- **Found by** the tester of clients and connectors.
- **How it showed.** The next job had the snapshot's.
- **Cause.** The manifest had only the top's mode.
- **Fix.** It has the ACLs too.
- **Test.** `TestADefaultACLStaysAsItsJobLeftIt` and `e2e/bugs/layers/tops-acls-arent-kept.sh`.
- **Cost.** None.
