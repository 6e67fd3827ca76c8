# The source's half of losing both catalogs

Found by a tester of restores; K10. Script: `recovery/source-and-catalogs-lost.sh`.

The source numbered from 1 again, and nothing had the pinned trees. It now waits until the destination's stores have answered, keeps each hold that a pin names by UUID, and
lists those again under their old numbers, oldest first. The next snapshot is numbered above all that a witness has seen. A source that had begun alone drops that catalog first.

A tree that is listed again has the same names, inode numbers and bytes, but new stubs. The source can't tell which tree an old stub was from, so it doesn't guess. A view
[asks for such a file again](relisted-tree-fails-known-files.md). An evacuated pin [has no hold to list](evacuated-pin-ends-with-both-catalogs.md), and the `directory` driver [needs a copy of the catalog](pin-ends-with-both-catalogs-off-btrfs.md).

Test: `TestLosingBothCatalogsRepeatsNoNumberAndKeepsPinnedTrees`.
