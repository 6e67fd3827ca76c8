# The btrfs diff, and where snapshots can live

## The problem

The design study's diff searched the newer snapshot with `min_transid` T+1, T being the older snapshot's `otransid`,
and found that it silently misses changes when the snapshots are stored inside the live subvolume. But a user may
name the mounted top level, or a subvolume that is mounted alone, and then no path is outside it. Sites also keep
their own snapshots inside.

## Why inside misses

`create_pending_snapshot` in the kernel's `transaction.c` copies the root first, and inserts the snapshot's directory
entry afterwards, in the same transaction. That directory changes in T, yet the snapshot of T lacks the change.

`TestSiteSnapshotsInsideTheSubvolume` shows it: with T+1 the entry is missed, and with T it is found. The first two
tries at showing it passed with T+1, because something touched the directory again: pruning in one, and in the other
the atime update from the test's own listing. It needs `noatime`.

## Options

| | |
|---|---|
| T+1, and refuse snapshots inside | Rules out the top level, and is still wrong when the site snapshots into the subvolume in our transaction |
| A private mount of the top level | Doesn't help when the source is the top level. Not built |
| T itself, dropping inodes whose items are equal in both | Chosen, always |
| Our snapshots in a nested subvolume | Chosen too, when there is no outside. It is a tree of its own, so taking a snapshot changes nothing in the next |

The price of T is looking again at what changed in the last transaction before the older snapshot. On three million
files, a diff of 1,000 changes took 148 ms cold and 31 ms warm; straight after a diff of 285,000, 234 and 35 ms. The
machine was shared, with a load near 100 on 32 cores. A profile of the
listing showed about 1.3 µs of CPU a file, three quarters of it in the ioctl.

## Departures from the study

- A big directory is compared in fixed windows of 512 indexes around its rewritten entries, not in runs widened to
  their neighbours, since a search can't go backwards. The same check of the size decides whether to compare the rest.
- No set of deleted files is kept. A file with several names is emitted when its first name comes by, and removed names
  go to tasks in lists of 4,096.
- A listing is the diff from an empty snapshot, so there is one code path.

## A snapshot that someone wrote to

Root can make a snapshot writable, write, and make it read-only again. The signs come at different times, so there are
three checks: the file's ctime after every read (at once), the inode item's transaction (after writeback), and the
subvolume's `ctransid` (after the commit).

## Do the tests bite?

The driver was broken on purpose in five ways.

| Break | Caught by |
|---|---|
| T+1 | Nothing at first; now the test above |
| ctime in place of extents | Nothing at first: the racing writers changed every file between every two snapshots. Now each raced snapshot is followed by a quiet one |
| No full comparison when sizes don't add up | `TestEmptiedLeaves` |
| No INODE_EXTREF | The random histories |
| A clone's own `otransid` | `TestFollowChooses` |

Unbroken, it matched the brute-force walk on 150 seeded histories of 13 snapshots each, over three layouts and three sets
of mount options, with remounts, racing writers, and balances before and during diffs.

## Fifty million files

The first two runs had 18 cores of a busy machine. The scattered diff took 44 s in one and 75 s in the other, against
a target of 60. On 12 cores of a busy machine it later took 47 s, and [with all 32](first-release-figures.md#on-real-btrfs) 25 to 39 s. The baseline is only a little slower, since the same ioctl bounds both. A change to one file in 17 rewrites nearly every leaf of inodes, 12 GB here, and the bench reads them all from the disk. The search ioctl can
skip old leaves but not old items, so it copies out every item of each. In a profile of the whole faster run, the source spent 58% of its CPU time in that ioctl:
39% copying items and 17% finding and reading leaves. Writing the catalog was 15%, and measuring held space, which runs beside the diffs, 11%.

Not built: reading the leaves from the device ourselves, which would mean decoding btrfs's chunk tree; and taking the newer inode from the items that the
first search has already copied, in place of a second search.

One goroutine used to find where each task starts, which on a cold tree is a wait for the disk each time. Up to 16 now do. That was changed on reasoning, and
not timed apart. The earlier 1.9 s for 1,000 changes was at a load of 190.

Making the image was the slow part: 10,000 to 25,000 files a second, however many threads, and 3,000 to 10,000 changes. The measured image was made in three
sittings, the later ones filling in what was missing, so its clustered step has 3.18M inodes. At first each remount took a new loop device. A copy of the old mount
lived on in another mount namespace, and the two wrecked a small image, so one device now serves throughout. The large image had that happen once too, and lost
its last transaction. It gave no error in a scrub of most of it, nor in the scans.

Two runs hung, each straight after one of the baseline. I blamed the first on a `du` that had strayed into the image. In fact the baseline's lab leaves the driver's directory
behind, whose mark says that the last snapshot was adopted. The next source rightly refused the older seed, but `status` said that all was well and gave no cause. It now does (0c166f3).

## Listings and diffs of three million files

These figures were in the manual. They are of the code as it was when they were taken.

Three million files, on a loop image, on 14 cores of an AMD EPYC that other work also used; one run, at 4882d1a. Cold is after a
remount. In an earlier run the process peaked at 160 MB.

| | Cold | Warm |
|---|---|---|
| Full listing | 9.4 s | 1.8 s |
| Diff: all of them created | 8.7 s | 2.4 s |
| Diff: 285,000 overwritten, scattered | 3.0 s | 0.91 s |
| Diff: 1,000 overwritten, scattered | 0.54 s | 0.17 s |
| Diff: a million deleted | 5.7 s | 0.93 s |
| Diff: the directory above them all renamed | 0.05 s | 0.01 s |

```sh
sudo go test ./internal/source/driver/btrfs -run '^$' -bench History -benchtime 1x -files 3000000
```
