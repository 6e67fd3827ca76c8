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

## Ceph, and delegations

These were read in excerpts of public copies and patches, not in one release.

| We rely on | Where | Verdict |
|---|---|---|
| ceph-fuse keeps a file's number in the low 48 bits | `FINO_INO`, `make_fake_ino` | Holds, except with faked inode numbers, where the client makes up all of them. It also reuses the top bits of a snapshot that is out of use |
| Only Ceph has directories named `.snap` | Our `marksOf` | **Wrong.** It now asks for the file system's type, as `kindOf` does |
| `ceph.snap.btime` is seconds, a dot and nanoseconds | The kernel's `ceph_vxattrcb_snap_btime`, and libcephfs's test | Holds |
| ctimes, directories' sizes, and zeros from a removed snapshot | `Client.cc` | Read [later](#cephfs), and seen in [runs](cephfs.md) |
| `removexattr` of an unknown name only takes a file's lock | `__vfs_removexattr_locked` | **Wrong.** It calls `try_break_deleg` before it looks for the name's handler |

So on an NFS server `passLock` recalled the delegation of each `nodatacow` file that a round visited. The call can't go, since without it a write can land in a snapshot.
But the kernel checks permissions between taking the lock and recalling. So it now asks to remove a `trusted` xattr, from a thread that has set `CAP_SYS_ADMIN` aside. That costs three more system calls for each such file.

Each of these was run once, on Debian's 6.1 in QEMU. The subvolume was exported by NFS 4.1, and a client in another network namespace had a read delegation of one new `nodatacow` file.

| `snapshot --wait` | Before | After |
|---|---|---|
| The client is up | 1 s, and the delegation is recalled | 3 s, and it stays |
| The client's link is down | **94 s** | 2 s, and it stays |

The tests' machines have no NFS server, so their test shows only that the call is refused at that check. Through a read-only mount the file is still opened, which recalls a write delegation as any reader would.

## Layers, caches, codecs and CSI

This reading was beside Debian's Linux 6.12.124 and Ceph 16.2.15, and the Go modules at the versions named. I read only the functions named. Of the stores' new code I read the bays and the writes, not the regrouping.

### Writable layers

| We rely on | Where in Linux | Verdict |
|---|---|---|
| An entry's ctime moves only when a job changes that entry | `fs/overlayfs/dir.c`: `ovl_whiteout` | **Wrong**, and lost files |
| A file whose ctime is older than a copy is whole in that copy | `fs/ext4/file.c`: `ext4_write_checks`, `ext4_llseek` | **Wrong**, and cut files short |
| `syncfs` makes a kept directory durable | `fs/fuse/inode.c`: `fuse_sync_fs`; `fs/smb/client/cifsfs.c`; `fs/nfs/file.c`: `nfs_file_flush` | **Wrong** on FUSE and SMB. NFS commits at each close |
| An image keeps the room that was set aside | `drivers/block/loop.c`: `do_req_filebacked` | **Wrong** after `fstrim`: 65 MiB became 10. The manual says so |
| Without `xino` and redirects, only a directory that replaces another is opaque | `fs/overlayfs/dir.c`: `ovl_create_upper`, `ovl_rename` | Holds for `mkdir`, not for a rename. It shows only after a rebase, and is documented |
| A copy-up fails on a failed read, and skips only what `SEEK_DATA` calls a hole | `fs/overlayfs/copy_up.c`: `ovl_copy_up_file`; `fs/splice.c` | Holds |
| A copy-up fails if an ACL can't be had; the job's own ids are checked | `ovl_copy_xattr`, `ovl_copy_acl`; `fs/overlayfs/inode.c`: `ovl_permission` | Hold |

Each of the first three has a test that failed before its fix.

- **Whiteouts are links to one inode.** So removing any file made all earlier removals look new, and the job's end deleted what other jobs had since kept at those paths. The baseline now leaves whiteouts out.
- **A write sets the ctime only at its start.** If a Slurm step ended during another's long write, the copy took the size so far, and no later copy saw a change: 8 of 16 MiB were kept.
  A changed file that is open for writing is now copied again, and a read lease tells which those are. The size in the stamp would have missed direct overwrites.
  The price is a copy of such a file after each step. And an open for writing with `O_NONBLOCK` fails if it falls between the two calls that take and drop the lease.
- **FUSE passes `syncfs` on only to virtiofs**, and ceph-fuse doesn't wait at a close (`Client::_flush`). So a layer was destroyed while its copy was only in memory.
  Each file and directory is now synced, except on five file systems that are known not to need it. I didn't measure that cost.
  The directory driver's `syncfs` of a plain copy has the same gap, and stays. A power cut there should give errors, since the copy's checksums would differ.

Turning discards off through sysfs would keep the image's room. I didn't try it, since the setting belongs to the loop device, which others use next.

### The runner, disks and buffers

The FUSE server uses neither splice nor passthrough.

| We rely on | Where | Verdict |
|---|---|---|
| A runner's failed lookup, listing, link, ACL or page isn't cached, and a job that waited behind it asks for itself | `fs/dcache.c`: `d_alloc_parallel`; `fs/fuse/readdir.c`: `fuse_readdir_uncached`; `mm/filemap.c`: `do_read_cache_folio`; `fs/posix_acl.c`: `__get_acl`; `fs/fuse/file.c`: `fuse_readpages_end` | Holds |
| `EINTR` leaves a cached name in place; only a short reply without an error moves a file's end | `fs/fuse/dir.c`: `fuse_dentry_revalidate`; `fuse_short_read` | Hold. Older kernels weren't read |
| `F_SETFL` either gives direct I/O or changes nothing | `fs/fcntl.c`: `setfl` | Holds. A worker's cache needs no sync, since each page is checked |
| No call by path reaches a disk that a store has given up | Pebble 2.1.7, `vfs/errorfs/errorfs.go` | Holds. Only an open file's `Close`, `Prefetch` and `Fd` get through |
| gRPC frees what it is given to send, and a lent field holds a reference | gRPC 1.85.0, `stream.go`; `mem`: `MaterializeToBuffer`, `NewBuffer` | Hold |
| LZ4 reads `Level` as a depth, resets a reused compressor, and writes nothing past the output's length | pierrec/lz4 4.1.34, `internal/lz4block`: `block.go`, `decode_amd64.s` | Hold. It does scribble up to that length, which `copyOut` allows for. The ARM decoders weren't read |
| BLAKE3's `Sum` fills the array that it is given | zeebo/blake3 0.3.0, `api.go` | Holds |

Nothing checks a frame's contents after it is recoded, so I also ran 136,180 blocks of up to 256 KiB through LZ4. Its decoder, with a protected page after its output, and a plain one of mine gave each back.
A changed byte in each caused no fault. On the same blocks, BLAKE3 agreed with lukechampine.com/blake3 1.4.1, whole and in two writes.

### CephFS

| We rely on | Where | Verdict |
|---|---|---|
| Of two renames of the token, only one succeeds, whatever a client has cached | `Client::_rename`; Linux's `ceph_rename`; `Server::rdlock_two_paths_xlock_destdn` | Holds: both clients ask the server, which locks the name |
| Syncing a directory waits for the server's journal | `client/fuse_ll.cc`: `fuse_ll_fsyncdir`; `Client::_fsync` | Holds |
| A write moves the ctime, unless that is in the future | `Client.cc`: `_write`, `fill_statx`; `mds/Locker.cc` | Holds, by the writer's clock. The client shows the later of ctime and mtime |
| A removed snapshot's open file can read as zeros; a directory's size is that of all below it | `Client::_read_sync`, `fill_statx`; Linux's `ceph_getattr` | So it is |
| `ceph.snap.btime` is the same on all machines; the kernel client's inode numbers have no snapshot in them | `mds/CInode.cc`; `fs/ceph/inode.c` | Hold |

### Kubernetes

These are in Kubernetes 1.34.3's `pkg`, but for the last. None was run for this reading.

| We rely on | Where | Verdict |
|---|---|---|
| A pod can't claim another namespace | `volume/csi/csi_mounter.go`: `mergeMap`, `supportsVolumeLifecycleMode` | Holds with our manifest, and with no CSIDriver at all. With `podInfoOnMount` off it can, and the driver can't tell |
| After `Unavailable` or `Aborted`, the kubelet doesn't assume that nothing is mounted | `volume/csi/csi_client.go`: `isFinalError` | Holds |
| A restarted kubelet doubts its volumes, so publishing must be repeatable | `kubelet/volumemanager/reconciler/reconstruct.go` | So it is |
| A missing `subPath` gives no empty directory | `kubelet/kubelet_pods.go` | Holds: the kubelet tries to make it in the view, and fails |
| A view stays `nosuid,nodev` in a container | runc 1.2.6, `libcontainer/rootfs_linux.go` | **Wrong** for a read-only bind, which clears both. A pod's own image could have a setuid program too |
