# A removed ACL comes back

- **Found by** the tester of the fixes to layers and Slurm. It was never released.
- **How it shows.** A job runs `setfacl -b` on a directory of the snapshot. Once the next job writes there, the copy in DIR has the old ACL again, and the user who was shut out reads the new file.
- **Promise.** `writable.md`: files keep their modes and ACLs, and the next job starts with them.
- **Cause.** `setAttributes` in `layer/attributes.go` leaves a directory of the view its ACL at the copy in. The next copy out sends that with the directory's new time.
- **Fix.** The copy in removes an ACL that the kept directory lacks.
- **Test.** `TestADefaultACLStaysAsItsJobLeftIt` and `e2e/bugs/layers/removed-acl-comes-back.sh`.
- **Cost.** None.
