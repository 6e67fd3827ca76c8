# A job that skips the operator's nested mount in a directory that a group may write exits with 0

**Found by** the tester of the clients. A glob found 3 of a data set's 6 files. `run` printed a line, and exited with 0. It came with the fix of `users-subvolume-kills-others-jobs`, in c2e90866.

**Promise.** A listing that fails in a nested mount counts as a failed read, and `run` then never exits with 0.

**Cause.** `othersMayChange` in `internal/worker/agent/failure.go` excuses any gap whose directory has another owner or a group's write bit, as nearly every project's has. By the code that includes a directory that the source couldn't read. The source could tell a user's FUSE mount from root's, and from damage.

**Script.** `e2e/bugs/reads/gap-in-a-shared-directory-exits-0.sh`.

**Fix.** A mount's gap goes by its mount point alone, which a user must be able to write. Only a nested subvolume goes by its directory, and [later by its owner too](roots-subvolume-in-a-shared-directory-exits-0.md).

**Test.** `TestAMountsGapGoesByItsMountPointAndASubvolumesByItsDirectory`.

**Cost.** Nothing.
