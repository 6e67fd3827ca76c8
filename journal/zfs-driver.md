# A driver for OpenZFS

## The problem

Sites keep petabytes on ZFS, not btrfs, and a walk of 800 million files takes four to seven hours. A prototype had shown a diff
that was right in 196 cases, on one dataset. It left open children, holds, failover and memory. Everything here ran under QEMU's
software emulation, on a 32-core machine with a load of 30 to 400, so only the counts mean much.

## Finding changes

| Way | Verdict |
|---|---|
| `zfs diff` | In the prototype's trial it failed 31 of 196 times, missed a mapped write and a hard link, and took over 40 s for one directory of 50,000 |
| Changed objects, then ctime | The ctime lies. In 1,270 histories, a comparison found a file changed under the same ctime 455 times |
| Parse a whole send stream | Reads all new data, which is what the product exists to avoid |
| Changed objects, read again by handle, and a send stream only for those in doubt | Chosen, as in the prototype |

A handle needs the generation, and a hard link's other names are nowhere in ZFS, so `Changes` reads the older catalog. A scan is the same
code with no older tree, and so is a new or rolled-back child. The prototype kept every changed file in memory. Here new files are emitted
as they are found, the rest are bits in a set and are read a second time at the end, and only moved names are kept.

Reading OpenZFS's source showed three things that the prototype's trial hadn't:

- With `xattr=dir`, a value is written to a hidden file, and the owner's ctime is set in a later transaction. A snapshot between the two
  has a changed xattr and an untouched owner. A second pass of the stream looks at the changed objects that have no name, and follows the
  parent in their bonus buffers. `ZFS_IOC_OBJ_TO_PATH` would do too, but searches each directory on the way, which is why `zfs diff` is slow.
  On an encrypted dataset the raw stream hides the parent, and the change shows one snapshot late.
- Opening by handle turns every error into `ESTALE`, a checksum error too. So the directories of a file that seems gone are listed again, and
  one that is still named there fails the diff.
- A raw stream needs no key and no decompression, so all streams are raw.

## Children

| Question | Chosen | Not chosen |
|---|---|---|
| Where a child goes | Where it is mounted, else where it would be | By name: a child with its own mount point would leave an empty directory there. By the property alone: renaming a directory above a mount point moves the mount and not the property |
| Its inode numbers | A number for each dataset, times 2⁴⁰, carried from hold to hold | A hash of its `guid`: 22 bits collide at about 2,000 datasets |
| One that can't be read | A marked directory, for which catalog nodes answer with an error | Mode 000: root sees it empty. A file in its place: `find` says nothing. Stopping: one locked dataset would stop the site |
| Followed snapshots that aren't atomic | Refused, with the remedy | Taking them by name: the tree would be a mix |

## Where the state is

A standby server has only the pool. The state could have been a file on it, user properties, or hold tags. A file needs a place outside the tree.
A property changes a snapshot that may be the site's, is copied by `zfs send -p`, and takes a transaction for each dataset. Tags come and go with
the hold, and one request of libzfs_core sets a different one on each snapshot in a single transaction, which the `zfs` command can't. The
price is 179 bytes for a path, and that `zfs release -r` is no use to an operator.

Snapshots are mounted with `fsmount`, attached nowhere. They end with the process, so a killed source leaves nothing that keeps its pool
from being exported, and no automount can expire under it.

## What went wrong

- The check of the promises failed a snapshot with `EBUSY`, which no test of the driver had met. ZFS answers so while another mount of the same
  snapshot is being made or taken down. The driver now waits.
- Histories hung on 2.3.9, and I suspected the racing writers. The kernel's stack showed the mutator cloning a range of a small file into that
  file, which deadlocks on ZFS's own range lock. On ZFS it now clones whole files, and different ones.
- With several CPUs, QEMU 7.2 ran a stale `int3` while the guest kernel patched itself, and the guest panicked, twice. The tests
  default to one CPU. The runs of whole sites used QEMU 10.
- Over half of a history's time went to starting `zfs`. With `norandmaps`, QEMU reuses its translations: four histories took 23 s, not 39.
- Six histories ended with `EIO` from `getxattr` in the walk, all with `xattr=dir`. ZFS empties an ACL's hidden file before it writes it, and calls an empty
  one an I/O error. That would have failed the whole snapshot, so such a file's xattrs now count as omitted. A test that races ACLs against snapshots
  reaches the case. The walk makes the same exception, and the histories in CI use `xattr=sa`, where an ACL is set in one transaction.
- The full lab check, with three catalog nodes and three stores, never got through under emulation on that machine: its two-minute waits ran out. In the one
  run that reached a verdict, `recovers` and `enough-load` failed for that reason, and the other checks held. `--small` came of it.
- A one-second limit on reading a finished command's output failed on the starved machine, and was removed.
