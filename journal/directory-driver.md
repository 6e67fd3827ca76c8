# The directory driver's manifests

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
