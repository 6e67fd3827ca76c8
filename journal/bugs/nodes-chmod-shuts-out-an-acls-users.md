# A node's `chmod` shuts out an ACL's users

- **Found by** a tester of the layers' last fixes.
- **How it showed.** One node runs `chmod o-rx` on a saved directory, and another then `mkdir -p`. It is kept with mode 700, so its group and its ACL's users, whom both let in, are shut out.
- **Cause.** Two ACLs that differ only in the mode counted as unlike, so the group kept only what all have. It came with the fix of [nodes-mkdir-undoes-a-saved-directorys-chmod](nodes-mkdir-undoes-a-saved-directorys-chmod.md).
- **Fix.** The lines that are the mode aren't compared, unless the two masks have nothing in common: Linux skips an ACL whose mask is empty.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/nodes-chmod-shuts-out-an-acls-users.sh`.
- **Cost.** None.
