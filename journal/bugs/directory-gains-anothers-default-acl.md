# A directory gained another job's default ACL

- **Found by** the second tester of the fixes to layers.
- **How it showed.** A closed directory became open to the user whom its parent's new default ACL names.
- **Cause.** It inherited that at the copy in, and neither of two overlapping jobs had cause to list it in the manifest.
- **Fix.** A directory that the copy in makes keeps no inherited access ACL. In this case it still inherits the default ACL for its new files.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/directory-gains-anothers-default-acl.sh`.
- **Cost.** None.
