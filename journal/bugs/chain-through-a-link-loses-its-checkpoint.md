# A chain through a link lost its checkpoint

- **Found by** the tester of clients and connectors.
- **How it showed.** Two jobs of a singleton chain gave one `DIR` as `$HOME/kept` and as `kept`, where the home is reached through a link. The first was cancelled. The second started without its checkpoint, replaced that, and succeeded.
- **Cause.** [The wait](singleton-chain-loses-its-checkpoint.md) went by a hash of the path as it was spelled, and a relative one starts from the directory's real path.
- **Fix.** A job also notes `DIR`'s inode number, and waits for those that have either note. A process with the user's ids finds it on the node, and makes a missing `DIR`.
  Resolving links at submission would miss bind mounts, and links that differ on the nodes or come later. On a file system that numbers its inodes on each node, only the path tells.
- **Test.** `TestAJobKnowsItsPredecessorByAnyPath`, `TestOnlyTheUserFollowsTheirPath`, `TestAHungDirectoryFailsItsJob` and `e2e/bugs/layers/chain-through-a-link-loses-its-checkpoint.sh`.
- **Cost.** One short process on each node of a job with a `DIR`, and no call to the controller. A job that is refused may leave an empty `DIR`. One waits needlessly for a completing job whose `DIR` has the same number on another file system.
  That is likely where each `DIR` is a btrfs subvolume, since all of those have number 256. If the user's other job is stuck, a Slurm job is then requeued or fails after `--start-timeout`, and a `run` is refused after 2 minutes.
  Ignoring that number would bring this bug back for such a `DIR`.
