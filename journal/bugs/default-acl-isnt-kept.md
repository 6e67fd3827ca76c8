# A default ACL isn't kept

- **Found by** the tester of the fixes to layers and Slurm. The last release has it too.
- **How it shows.** A job runs `setfacl -d -m u:bob:- out`. The next job finds no default ACL, so bob can read the files that it makes there.
- **Promise.** `writable.md`: "Files keep their contents, holes, hard links, modes, ACLs and modification times".
- **Cause.** `readEntry` in `layer/entry.go` reads only the access ACL.
- **Fix.** Default ACLs are copied both ways.
- **Test.** `TestADefaultACLStaysAsItsJobLeftIt` and `e2e/bugs/layers/default-acl-isnt-kept.sh`.
- **Cost.** None.
