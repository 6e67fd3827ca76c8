# The directory driver's manifests

*How the driver tells that a copy is whole, and which is newest, is replaced by [publishing](publishing.md).*

## The problem

A plain copy can be edited, its inode numbers and ctimes differ from the last copy's, and a real snapshot's times can
lie: in the design study, ctime missed 260 of 26,012 changes made by writers racing snapshots.

## Options

| | |
|---|---|
| No state: the file system's inode numbers, and refuse any ctime after adoption | Rests on two machines' clocks. Every file of a new copy would be a new file, and cross the link again. A diff by inode number needs an index anyway. Not built |
| Inode numbers hashed from paths | At 800 million files, 62 bits collide about one time in fifteen, and a collision reads as a hard link. A renamed directory would renumber all below it. Not built |
| A manifest of each snapshot in Pebble, with numbers carried over from the last by inode or else by name | Chosen. Listings can't change afterwards, a read has an exact ctime to check, and memory is bounded |

Times are trusted only for an inode that had been still for ten minutes. The time at which a snapshot was made isn't
known, so its newest ctime stands in, which errs towards doubt. Doubtful files with the same size and mtime are read and
compared, which is also what keeps a copy's unchanged files hydrated.

## Figures

500,000 files of 4 KiB in btrfs snapshots, on a shared machine under heavy load; one run each.

| | |
|---|---|
| Walk and record: the first; with a previous manifest to look numbers up in | 10 s; 16 s |
| Listing from the manifest | 0.39 s |
| Diff of 1,000 changes with every file in doubt, read one at a time; 16 at a time | 122 s; 43 s |

The last row is the worst case, a tree written wholly in the ten minutes before its snapshot. The first of its two runs
had about six times the load, so the ratio says little.

## It trusted too much

Aimed tests found four faults, all from taking a directory for a snapshot.

**A mapped copy gave 4 MiB of old bytes and 12 of new.** A page that is already dirty takes writes with no fault, so the ctime
stays. On CephFS an open file of a deleted snapshot reads as zeros, also with an unchanged `fstat`.

| Way | Verdict |
|---|---|
| A read lease on each file at adoption, which fails while a writer has it open | Misses tmpfs, where a later mapping sets no ctime, and needs a delegation on NFS. Not built |
| A checksum of each block at its first read | The first read can already be of new bytes. Not built |
| Checksums of everything at adoption | Right, but reading a whole file system before the first offer ends the point of the product |
| The same, only where the file system promises nothing | Chosen. Copies were read twice in each diff anyway, and now once |

A read-only mount is no promise, so the test is `access(W_OK)` on a writable mount, or a read-only superblock. CephFS itself
wasn't tried again; it is classed with the untrusted by its `f_type`.

**A half-made copy was published.** Two walks a tick apart show only that a copy is still, and a stalled or killed one is. No quiet
time would do. What a finished copy has is a top whose ctime is the newest and differs from its mtime: renames and the last
`utimes` of `cp -a`, rsync and tar all leave that. A rename in the same tick as the last creation is told by the parent's ctime.
What remains is a tool that sets the top's times early and stalls at just that moment.

**It stayed on `auto-weekly-…0130` for ever.** No order of names is right for every site, and few file systems tell when a snapshot
was made. So a name that wasn't there before is a candidate whatever it is, names only rank several such, and the walk has the last
word: a tree's newest ctime never falls from one snapshot to the next, since even a deletion changes a directory.

**Expired automounts looked changed.** `stat` of `.zfs/snapshot/NAME` shows the mount point, and of `NAME/.` the snapshot.

**A lost `source.dir` lost the holds and the inode numbers.** Keeping the state beside the snapshots fails where they are read-only.
The destination's catalog has the numbers, so the UUID only has to say which directory was meant, and a digest in it shows that the
second walk found the same bytes. The lab's wipe had kept the driver's directory, which is why no test saw this.
