# A removed default ACL came back

- **Found by** the work on layers.
- **How it showed.** After `setfacl -k`, the next job found the snapshot's default ACL again, or the parent's. The ACLs of the view's top weren't kept at all.
- **Cause.** A kept directory without a default ACL may only have had no way to store it, so the copy in removed none.
- **Fix.** The manifest lists the directories that must have none, and holds the top's ACLs.
- **Test.** `TestADefaultACLStaysAsItsJobLeftIt`.
- **Cost.** Three more fields in the manifest of format 2.
