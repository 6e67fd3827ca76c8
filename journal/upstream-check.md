# Reading our code against what it relies on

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

See [the manifest](bugs/damaged-manifest.md#a-manifest-that-replaces-another).

## The code since 0.1.0

This second reading was beside Linux 6.12.124 (Debian's) and Slurm's development branch (26.11). The ZFS driver wasn't part of it. Of Go 1.26, gRPC 1.85, Pebble 2.1.7
and the compressors I read only the functions named below. The quorum makes no new call to etcd or raft.

### FUSE

| We rely on | Where | Verdict |
|---|---|---|
| A thread's requests are numbered in the order that it made them | `flush_bg_queue`, `fuse_dev_queue_req` | **Wrong** for read-ahead |
| A failed read-ahead reaches no program | `fuse_readpages_end` | Holds, since we don't agree to asynchronous direct reads |
| 8 KiB is room for any request, on a mount that 0.1.0 set up too | `fuse_dev_do_read` | Holds: both agree on writes of 4 KiB |
| A read of the device fails for good only with `ENODEV` or `EPERM` | `fuse_dev_do_read`, `fuse_dev_read` | Holds without `FUSE_ABORT_ERROR` |
| `EAGAIN` has an interrupt sent again; a resent request has bit 63 | `fuse_dev_do_write`, `fuse_resend` | Hold |
| Id-mapped mounts need the kernel to check permissions | `process_init_reply` | Holds: agreeing to POSIX ACLs turns that on |
| Expired attributes are asked for at each permission check, and an error refuses | `fuse_permission` | Holds |
| Node 0 in a listing is a name without attributes; "." opens a forgotten handle | `fuse_direntplus_link`, `fuse_get_dentry` | Hold |
| The kernel enforces any POSIX ACL | `__fuse_get_acl` | Only up to a page, which is 511 entries. A longer one fails closed, and the manual now says so |

To free slots in an outage we fail read-ahead, and took a read for that if its thread had a later request. But racing threads can pass the kernel's limit, and the surplus
waits unnumbered. A thread's next read, which it does wait for, then has the lower number, and would have got `EINTR`, or `SIGBUS` in a mapping. A thread has at most one
request held back like that, so the rule now takes two later ones. `TestAReadThatOvertookItsThreadsReadAheadIsNotShed` plays that order; I didn't provoke it in the kernel.
The same code compared a wait channel's name exactly, though compilers add suffixes.

### The rest

| We rely on | Where | Verdict |
|---|---|---|
| A thread that took a turn can return to its nice value | `setpriority` | **Wrong** without `CAP_SYS_NICE`, as in many containers: it stayed slow. Such an agent now takes no turns |
| `SEEK_HOLE` in a snapshot reports only zeros, during deduplication too | `find_desired_extent`, `btrfs_file_llseek` | Holds: it takes the inode's and the extents' locks. Preallocated space counts as a hole |
| The sync ioctl waits for direct writes, in every subvolume | `btrfs_sync_fs`, `btrfs_wait_ordered_roots` | Holds, but for the window below |
| slurmstepd's stderr becomes its first task's; the hooks' order; the items that we ask for | `mgr.c`, `io.c`, `spank.h` | Hold |
| A direct connection's end is never taken for the end of a call; gRPC leaves a dispatched connection alone | `tls.Conn.readRecordOrCCS`, `negotiateALPN`; gRPC's `NewServerTransport`, `stop` | Hold |
| Decoders may write past their output, up to the slice's capacity | `zstd.Decoder.DecodeAll`, `s2.Decode` | Holds: the capacity is cut to the caller's length |
| Ingested tables don't overlap; a `NoSync` write is covered by a later synced one | Pebble's `ingest.go`, `LogData` | Hold |

A direct write to a `nodatacow` file decides to overwrite in place, reserves metadata, and only then becomes something that a sync waits for
(`btrfs_get_blocks_direct_write`). It doesn't take the snapshot lock. One that stalled in that reservation through both the snapshot and our sync could still land in the
snapshot. I didn't reproduce it, and see no way to wait for it from user space. `verify --contents` would find and mend the result.

### Formats and repeats

Each format that is new or changed had a frozen sample, except Slurm's job records, the list of unnamed pins, and the hashes in the directory driver's UUIDs. They have one
now, the last as a test that spells the hashes out. Nothing tested the directory driver's sync of a btrfs snapshot either; the new test fails without it.

A search for runs of six like lines in the code that isn't generated or a test found 51 pairs. Two were logic, and are merged: the loop over a stream's replies, and the
survey's call. The rest are declarations of metrics and verbs, or calls with their error checks.
