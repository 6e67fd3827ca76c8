# An upgrade took `DIR`'s default ACL into the view

- **Found by** the second tester of the fixes to layers.
- **How it showed.** A file that was made with umask 077 had mode 644.
- **Cause.** ca881442's copies inherited that ACL, which passed for a job's.
- **Fix.** A default ACL is copied in only for the directories that the manifest lists.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/upgrade-takes-dirs-default-acl-into-the-view.sh`.
- **Cost.** None.
