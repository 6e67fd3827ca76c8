# Root's subvolume in a shared directory exits with 0

Found in a reading of the fixes. It came with the fix of [users-subvolume-kills-others-jobs](users-subvolume-kills-others-jobs.md). A snapshot doesn't say who made a nested subvolume, so one in a directory that others may write passes for a user's. The call gets `EIO` and `run` prints a line, but the job can exit with 0.

Open. Two ways were worked out from the code, and neither was built:

- **The agent alone can't tell.** The snapshot has only a directory entry, which is the same whoever made the subvolume. Failing the job wherever a group may write would let one member kill the others' jobs again.
- **The source can.** The live subvolume's top has an owner, which could go in an xattr of the gap. But that is under the digest, and a scan after the loss of both catalogs must give the same digest, or the snapshot's pins end.
  By then the subvolume may be gone. So the owners need a record for each hold in the second place, as the directories above the tree have in `internal/source/publish/keptways.go`. That fix is left to try.
