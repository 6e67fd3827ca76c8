# A `directory` source with no place for a copy of its catalog loses its pins with both catalogs

What remains of [pin-ends-with-both-catalogs-off-btrfs](pin-ends-with-both-catalogs-off-btrfs.md), **found by** its fixer. Script: `e2e/bugs/remaining/pin-ends-with-both-catalogs-and-no-place-for-a-copy.sh`.

The source can't write beside its snapshots, as in `.zfs/snapshot` or on a filer, and `catalog_copy` isn't set. `source.dir` and all catalog nodes are then lost together, and every pin ends.

On ZFS the same befalls evacuated pins if the copy's dataset would be the tree's first child. A tester of that driver found that making it there broke the site's `zfs send -R`, so the source
now declines, and `status` says so. Outside the encryption root, the files' names would be in the clear.

Running jobs know files by inode numbers that depend on all earlier snapshots, so no walk can give them again. The live tree is no place for the copy, since it would be in the snapshots. A copy on the stores would
need no setting, but takes a new protocol between them and the source, and wasn't built.

Open.
