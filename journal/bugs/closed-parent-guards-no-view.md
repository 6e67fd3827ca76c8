# A closed directory above the source guarded no view

**Found by** a tester of the operator's tools, as [closed-parent-of-the-source-opens-it](closed-parent-of-the-source-opens-it.md), which got only a warning. The subvolume lay in a directory of mode 750,
and a user whom that kept out read its files in a view. Script: `source/closed-parent-guards-no-view.sh`.

**Cause.** The tree begins at the source's top, and nothing recorded what lies above.

**Fix.** With each snapshot the source looks at every path by which the live top can be reached: the configured one, and those through other mounts of its file system. It puts the owners, modes and ACLs
of the directories on them into one xattr of the top, `farsnap.ways` (`source/ways.go`). So they belong to one snapshot, are under its digest, and need no change of protocol. A user needs one whole way.
Agents test that as they test the directories above a `--subtree`: for `mount`, `run`, `shell`, `pin`, `warm`, `estimate` and Slurm, and for each other user of a `mount`. That walk now lies in
`Host.Enter`, which the view made anyway.

**Sites that must go on working.** A btrfs top level under a private mount point is open if the subvolume is also mounted where users reach it. For the `directory` driver, a match under `.snapshots` and its like stands for the live
tree, so that folder guards nothing. Any other match doesn't show where the live tree is, so its own path counts, less a folder of copies that only root or the source's user may enter.
An NFS export can skip the directories above it, and the source can't see that. It stays closed, `doctor` says why, and a bind mount opens it.

**The Go client** holds a worker's key, with which it can read every file, and enforces no mode. So it doesn't enforce these either. It doesn't show the xattr.

**Tests.** `TestADirectoryAboveTheSourceGuardsViews` (btrfs), `TestAnEarlierAgentsMountIsGuardedFromAbove` (`directory`), `TestOnlyTheUsersWayGuards` and `TestTheWaysLeadToWhereTheTopIsOrWouldBe` (ZFS, without a pool).

**Cost.** A few `stat` calls a snapshot, and on ZFS one `zfs list`. Below a closed directory, each path through the top of a `mount` costs one request. Snapshots from before the upgrade stay as they were.
