# An upgrade stripped a kept directory's ACL

- **Found by** the tester of the fixes to layers.
- **How it showed.** A directory that ca881442 had kept lost the snapshot's ACL in the next job.
- **Cause.** That release kept no ACLs, and the copy in took that for a removal.
- **Fix.** It removes one only if the manifest lists the directory as stripped.
- **Test.** `TestADefaultACLStaysAsItsJobLeftIt` and `e2e/bugs/layers/upgrade-strips-a-kept-directorys-acl.sh`.
- **Cost.** None.
