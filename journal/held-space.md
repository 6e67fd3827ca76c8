# Counting what holds cost on btrfs

## The problem

`holds` and the hold budget need to know what releasing snapshots would free, on a file system as `mkfs.btrfs` leaves
it, with quotas off. The design study's plan was one level-1 quota group for all held snapshots.

## Why not quota groups

Tried with the `btrfs` command on Linux 7.3. A snapshot created into a level-1 group marks the whole file system's
quotas inconsistent, and all accounting stops until a rescan: after a 50 MB file was replaced by a 10 MB one, the live
subvolume still showed its old 80 MB. The kernel's `qgroup_snapshot_quick_inherit` avoids that only if the live
subvolume is in the same group and the group shares nothing with anyone, which the site's own snapshots rule out.

So every snapshot would cost a rescan of the whole file system, and break the site's own quotas meanwhile. The code for
it was never written.

## What is done instead

Only an extent that one hold has and the next lacks can be kept by holds alone, and the diff finds those.
`BTRFS_IOC_LOGICAL_INO_V2` then says who else refers to each. Each pair of holds is diffed once, and a sample of 4,096
extents, weighted by size, bounds memory and look-ups.

500,000 files of 4 KiB, and 11 holds with 3,000 scattered overwrites between each; a shared machine, one run:

| | Quota group | Back references, data only | With leaves (chosen) |
|---|---|---|---|
| Time after a new snapshot | 41 s | | 0.17 s (0.56 s from nothing) |
| All holds | 576 MB | 126 MB | 555 MB |
| The oldest alone | 56.7 MB | 11.3 MB | 51.5 MB |

The data-only figures are from an earlier run of the same workload, in which the quota group gave 574 MB.

## Wrong guesses

- That tree blocks wouldn't matter. Each scattered change keeps a 16 KiB leaf, which was four fifths of the total here.
  A search doesn't give leaves' addresses or bounds, so they are estimated. Against quota groups, on 6,000 inline
  files, the estimate was 27% over with every file overwritten, and within 2% with one in 7 or one in 100.
- That a deleted subvolume's root item shows no references at once. It does only after the next commit, and until then
  a released snapshot made its neighbours' extents look shared. Its back reference in the root tree does go at once.

## What it gives up

Changes since the newest hold aren't counted. Leaves that the site's snapshots also keep are. The study's note stands
that quotas slow taking a snapshot; this has no such cost.
