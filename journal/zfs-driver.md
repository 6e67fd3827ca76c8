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
  one that is still named there is read by name, which fails the diff if it is damaged.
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

## A half-written ACL

Linux consults a file's ACL before root's capabilities, and passes on its `EIO`. So not even root can open or search a user's directory whose ACL ZFS has emptied.
This was first left as a race that costs one snapshot. It isn't only a race: when the quota is full, ZFS empties the ACL, fails to write it, and leaves it so.
One `setfacl` over quota then failed every diff that had to look into that directory. The quota also gives a test that needs no luck.

The owner's permission isn't in the ACL, so after an `EIO` the driver opens the file again with the owner's file system uid and root's capabilities. That leaves
directories *below* such a one: to open a directory by handle, Linux looks up each uncached name above it, and turns the `EIO` into `ESTALE`.

| To get past that | Verdict |
|---|---|
| Ask `ZFS_IOC_OBJ_TO_PATH`, and open the path name by name | Passed the test. Dropped: by its source, only a debug assertion keeps a long path inside the kernel's buffer, and users choose the paths |
| Open the older catalog's path, close it, and trust the kernel's cache | Failed 1 run of 6. My reading is that Linux drops at once an entry that was first found by handle |
| Scan in full | A user could cost the site hours at each snapshot |
| Keep the way to each new or moved directory, open it by names, and hold it while the handle is opened | Chosen. Passed 20 runs of 20. Directories under one that has moved wait for a further round of listings |

Only the handle is ever read through, so a stale name can fail a diff and can't falsify it.

## Checks by a second reader

| Check | Result |
|---|---|
| 100 changes among 20,000 and 2 million files, on both releases | 3,543 and 3,541 files read, 6,000 names, two streams of 4.1 MB in all. The scan of 2 million took 1,023 s on 2.3.9 and 1,538 s on 2.1.11; the diffs 7 and 20 s |
| Random histories, with new seeds | All matched a walk: 1,000 on 2.1.11 and 1,010 on 2.3.9, with 7,839 diffs. A file changed under the same ctime 872 times. The first 370 and 480 ran on the second design above, and the rest on the chosen one |
| A reset of the machine, with both sites on the pool | An old pin read its cold file, hydrated data stayed, and nothing was scanned. A snapshot that already showed in `.zfs` was gone after the reset, since ZFS shows one before its transaction is on disk. The hold takes a later transaction, so none is offered that early |
| Six jobs that pin 150 MiB under a quota of 150 MiB, with no budget set | Five were evacuated, and the oldest read its bytes with the link cut |
| sanoid 2.1.0, a snapshot a minute, keeping one | It warns of each held snapshot, and prunes it at its first run after the release. zrepl itself wasn't to be had |
| An append of 1 MiB to 16 MiB, read through a mount | Once 7.6 MB crossed. A store gives up on reuse after two seconds for a blocked reader, which is the likely cause. The test now uses `warm`, and under 2 MiB crosses |
| A burst with a diff, and `lab check --small` | Passed on both, with no wrong answer in 5,218 and 4,991 calls. The source was killed, and its pool moved once and three times. With eight CPUs, a lab of three catalog nodes and three stores passed too, under the same four kinds of fault: 11,478 and 8,220 calls. The check's other faults haven't been run on ZFS |
| Random edits against reused blocks and holes | One run reported wrong bytes. The test's truth is the live file, and ZFS's own snapshot lacked a byte written through a mapping: with no farsnap running, `cmp` found it in the same file and range, and not after `sync`. The test now syncs before each snapshot. Another run, on one emulated CPU, timed out in a handshake |

They found three more faults. `lab down` left an unheld snapshot, since leftovers were destroyed only at the next snapshot; closing the driver now does it too.
The `directory` driver asked for the free space of `.zfs/snapshot`, which ZFS refuses. And `lab check --small` failed twice in its set-up on two emulated CPUs of a host with a load of 600;
it needs three that really run.

| A shared test that had changed with the drivers | Was it as strict? |
|---|---|
| Concurrent callers in the contract rest twice as long as they work | No: every driver got a third of the contention. Now only a slow subject rests |
| The walk accepts `EIO` for an ACL | No: on every file system, and the drivers make the same exception. Now only on ZFS |
| Histories accept `EBUSY` and `EAGAIN` | No, likewise. Now only on ZFS, or for a mount point |
| No clone of a file into itself | Yes: only on ZFS, which clones no ranges either |
| `TestEditedCopy` expects the same contents | The new answer is right, but nothing checked a file that equals only the *edited* copy. Now it does |
| `TestNewestByNameAndNeverOlder` replaced | No: it lost an older copy's staying unadopted after the newest is released and deleted, and after a restart. `TestAnOlderCopyIsNeverAdopted` has that |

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
  reaches the case. The walk makes the same exception. That was half of the fault: see below.
- The full lab check, with three catalog nodes and three stores, never got through under emulation on that machine: its two-minute waits ran out. In the one
  run that reached a verdict, `recovers` and `enough-load` failed for that reason, and the other checks held. `--small` came of it.
- A one-second limit on reading a finished command's output failed on the starved machine, and was removed.
