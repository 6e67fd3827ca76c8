# Reading our code against btrfs, etcd and Pebble

The btrfs driver and the quorum had been judged mostly by tests. I read them beside the source of Linux 6.1.197 (Debian's), etcd 3.7.4 and
raft 3.7.0. Later kernels were only run, not read.

## btrfs

| We rely on | Where | Verdict |
|---|---|---|
| A search's bounds are whole keys, `min_transid` skips blocks and not items, and an empty reply is the end | `search_ioctl`, `copy_to_sk`, `btrfs_search_forward` | Holds. Our buffer always has room for the largest item |
| An inode item is stamped with the transaction that wrote it, delayed or not | `fill_inode_item`, `fill_stack_inode_item` | Holds |
| A snapshot has all earlier writes, and its entry is added after the copy | `btrfs_mksnapshot`, `create_pending_snapshot` | Holds |
| A snapshot of a snapshot gets a new `otransid` and parent, and keeps the `ctransid` | `create_pending_snapshot` | Holds. A clone's name has the original's |
| Clearing a new snapshot's orphans doesn't count as changing it | `btrfs_evict_inode` | Holds: it updates no inode item |
| `ctransid` shows only what is committed | `btrfs_ioctl_get_subvol_info` | The comment was wrong, harmlessly: it moves with the first inode update |
| Waiting for a commit, and the back references of an extent | `btrfs_ioctl_start_sync`, `btrfs_wait_for_commit`, `btrfs_ioctl_logical_to_ino` | Hold |
| A release leaves nothing behind | `btrfs_remove_qgroup`, which only its ioctl calls | **Wrong** with quotas on |

We use no quota groups, but a site may have them on. Each snapshot then gets a group, which 6.1 keeps after the snapshot has gone: 105,000 a year
at one every five minutes. Linux 7.3 removes it, so no test had seen that. The driver now removes the group once the space is back.
`TestAReleaseLeavesNoQuotaGroup` failed before and passes after, on Debian's 6.1 in QEMU. A group stays if the source stops between the release and
the clean-up, since the next run can't tell that the deleted subvolume was ours.

An active swap file makes a snapshot fail with "text file busy". The error now says what that means. It wasn't tried.

## etcd and raft

| We rely on | Where | Verdict |
|---|---|---|
| A joining member runs under the id that the leader admitted | `bootstrapExistingClusterNoWAL`, `ValidateClusterAndAssignIDs` | **Wrong** |
| One change of members at a time; raft drops a second silently | `stepLeader`, `configure` | Holds |
| A change of members returns when etcd stops | `configure`, `raftNode.start` | **Wrong** in a narrow window |
| Removed ids, taken addresses and surplus learners are refused | `ValidateConfigurationChange` | Holds |
| A learner is promoted at 90% of the leader's log | `isLearnerReady` | We ask for more: all that was committed, applied and logged |
| Nothing else guards the majority in a change | `mayAddMember`, `mayRemoveMember` | So it is, with the strict check off. `confirm` does |
| A read returns once applied, perhaps before it is logged; a second waits for that | `raftNode.start` | Holds |

A joining member asks its peers, in the order of their addresses, for the list of members, and takes the id that has its own address. Any peer answered from its
own copy. One that had missed the removal and the admission had the same addresses, with the old voter's id. The node would then run as that voter with
an empty log, which is what [never restarting a member](old-disks.md) is meant to rule out. It takes five nodes, since with three the other peer must
confirm the removal. I found no schedule in which that vote makes a majority, and didn't reproduce the wrong id; but the node could not join while that peer lagged.
Now only a leader that a majority has just confirmed gives the list. Comparing the id after the start would have been too late, and wouldn't have let the node in.

`configure` waits without a time limit for raft to advance, and a follower's loop may end without doing so. That would have kept our one slot for changes
for the life of the process. The slot now belongs to the etcd member.

## Pebble

See [the manifest](damaged-manifest.md#a-manifest-that-replaces-another).
