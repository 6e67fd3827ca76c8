# `setfacl` took another job's contents

- **Found by** the tester of the fixes to layers.
- **How it showed.** Old contents came back in a file with one small hole.
- **Cause.** The digest depended on the count of blocks, which includes a long ACL's.
- **Fix.** It leaves out blocks of zeros, whether holes or not.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/setfacl-takes-anothers-contents.sh`.
- **Cost.** None.
