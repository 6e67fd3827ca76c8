# A read-only btrfs snapshot can change

Two faults had one wrong belief under them: that nothing but root can alter a read-only snapshot.

## Writes that land late

Eight writers overwrote a `chattr +C` file with O_DIRECT under a cgroup write limit. A file read straight after the snapshot differed from the same
file read a second later, with the same ctime and extents. Every later snapshot kept the stub, and `verify` said sound.

In Linux 6.12, `btrfs_mksnapshot` sets `snapshot_force_cow` and waits for ordered extents. But `can_nocow_file_extent` looks at that flag only on the
writeback path. A direct write that starts during the wait still goes in place, and the commit doesn't wait for it.

| Option | |
|---|---|
| Count every changed `nodatacow` file as new in the next snapshot | The first stub would still name two contents. Not built |
| Freeze the file system around the snapshot | Complete, but a crash in between leaves the primary site frozen. Not built |
| `syncfs` | Works. It also returns another program's writeback error, and marks that error as seen |
| `BTRFS_IOC_SYNC` | Chosen. It waits for the same ordered extents, with neither side effect |

It runs in `Take`, and once after a start, since a crash may fall between the snapshot and the flush. The test failed in 9 runs of 9 before, over three
layouts, and in none of 15 after. Its first version passed without the fix: the helper that hashes a file only samples one of over 16 MiB.

One window is left, from reading and not seen. A writer that has passed the kernel's check, but hasn't yet made its ordered extent, is invisible to the
flush. It would have to stall there for the rest of the commit and all of the flush's writeback. Taking each changed `nodatacow` file's lock in the live tree would close
it, at an open for each such file; on a `nodatacow` mount that is every changed file. Not built.

### Finding what was already hydrated

`verify --contents` has each store send hashes of its blocks' contents, and the source answers with the frames that differ. Fetching everything again
would cost the stores' whole size on the link; this costs 56 bytes a block.

- The replacement comes in that answer. By the usual route, the other store's copy of the same wrong bytes would come first.
- The old frame's header is overwritten. It has a good checksum, so an index rebuilt from the segments could pick it again.
- The source reads the newest snapshot that has the stub. The oldest, which jobs' reads use, may still have the early bytes in its page cache.

## Deduplication

The kernel lets `FIDEDUPERANGE` write into a read-only snapshot. That raises the subvolume's `ctransid` and the inode's transaction, the two signs
that we took for an edit, so one deduplicated file made every cold file of the snapshot an error. With `follow`, a deduplicated snapshot of the site's
was passed over, so a busy deduplicator could stop replication.

The sign that tells them apart is the ctime, which every edit sets and deduplication doesn't.

- A read compares its file's ctime with the catalog's, before and after. It no longer looks at the snapshot as a whole, so even a real edit costs only the files edited.
- A diff must also know that no name was removed from its base. If `ctransid` has moved, it reads the leaves written since, and refuses if a rewritten
  inode isn't a regular file or has a ctime after the snapshot's. A clock set back can make that refuse needlessly, which costs a scan.
- Deduplication drops an extent before adding its twin, and a tree search can see the gap. So equal contents also need equal counts of allocated bytes.

A balance rewrites leaves but no inode, and was harmless already. The test now has both.

`status` had said that all was well, because the driver's word was a note. The source now remembers up to 64 files that its catalog has and its driver can't open or read,
under any driver, tries them again each round, and reports them as a problem while their snapshot is held.
