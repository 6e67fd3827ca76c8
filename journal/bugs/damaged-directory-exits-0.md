# A job that skips a damaged directory of a colleague's exits with 0

**Found by** the tester of the read path's fixes. A directory was damaged on the source's disk. A glob found 3 of 6 files, and `run` said that another user may have made the gap, and exited with 0. ca881442 exits with 1.

**Promise.** A failed listing counts as a failed read, and `run` then never exits with 0. The manual excuses only another user's subvolume or mount.

**Cause.** `gapAt` in `internal/worker/fusefs/failure.go` takes `IsUnlisted` for a gap too, and `othersMayChange` excuses it in any directory of another user's, or that a group may write. The tree doesn't tell damage from what a user can cause.

**Script.** `e2e/bugs/reads/damaged-directory-exits-0.sh`.

**Fix.** Only a nested subvolume or a mount can be a user's gap. A directory that the source couldn't list fails the job again.

**Test.** `TestAMountsGapGoesByItsMountPointAndASubvolumesByItsDirectory`.

**Cost.** Nothing.
