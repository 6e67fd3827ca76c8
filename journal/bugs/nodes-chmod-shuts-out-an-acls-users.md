# A node's `chmod` shuts out an ACL's users

- **Found by** a tester of the layers' last fixes.
- **How it shows.** One node runs `chmod o-rx` on a saved directory, and another then `mkdir -p`. It is kept with mode 700, so its group and its ACL's users, whom both let in, are shut out.
- **Cause.** Two ACLs that differ only in the mode count as unlike, so the group keeps only what all have.
- **Test.** `e2e/bugs/layers/nodes-chmod-shuts-out-an-acls-users.sh`.

Open. It came with the fix of [nodes-mkdir-undoes-a-saved-directorys-chmod](nodes-mkdir-undoes-a-saved-directorys-chmod.md). Before that the `chmod` was lost, and the directory stayed open to all.
