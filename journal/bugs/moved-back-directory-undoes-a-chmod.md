# A directory that was moved back undid a `chmod`

- **Found by** a tester of the layers' last fixes.
- **How it showed.** A script moved a directory away and back. Another node's later `chmod 755` in it was undone. It was never released.
- **Cause.** A fix of [nodes-restored-empty-directory-loses](nodes-restored-empty-directory-loses.md) made such directories count as new, with their old modes.
- **Fix.** That was undone.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/moved-back-directory-undoes-a-chmod.sh`.
- **Cost.** That bug is open again.
