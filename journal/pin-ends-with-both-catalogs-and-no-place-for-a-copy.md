# A `directory` source with no place for a copy of its catalog loses its pins with both catalogs

What remains of [pin-ends-with-both-catalogs-off-btrfs](pin-ends-with-both-catalogs-off-btrfs.md), **found by** its fixer. Script: `e2e/bugs/remaining/pin-ends-with-both-catalogs-and-no-place-for-a-copy.sh`.

The source can't write beside its snapshots, as in `.zfs/snapshot` or on a filer, and `catalog_copy` isn't set. `source.dir` and all catalog nodes are then lost together, and every pin ends.

On ZFS the same befalls evacuated pins if the copy's dataset would be the tree's first child. A tester of that driver found that making it there broke the site's `zfs send -R`, so the source
now declines, and `status` says so. Outside the encryption root, the files' names would be in the clear.

Running jobs know files by inode numbers that depend on all earlier snapshots, so no walk can give them again. The live tree is no place for the copy, since it would be in the snapshots.

**Tried and undone:** numbers that depend on one snapshot alone, so that a walk could give them again. A true snapshot's files got the file system's own, and a copy's a 31-bit hash of parent and name. On a copy of 20,001 files,
the first snapshot after the change gave all 20,001 new stubs, where it should have given none, so an upgrade would send every file over the link again. The catalog grew from 35 to 42 bytes an entry.
Keeping the old numbers at upgraded sites would leave them the bug, and an evacuated pin has no snapshot to walk in either case.

| Not built | Why |
|---|---|
| Publishing nothing without a copy | It would stop sites that follow `.zfs/snapshot` or a filer as d25255d's manual says |
| A copy beside `source.dir` | That is usually on the same disk. It would pass the script, which only empties the directory, and not outlast the disk |
| A copy on the stores | It needs no setting and would be a whole fix, but takes a new protocol between them and the source, and a new format on them |

Open.
