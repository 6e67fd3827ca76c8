# A source with no place for a copy of its catalog loses its pins with both catalogs

What remained of [pin-ends-with-both-catalogs-off-btrfs](pin-ends-with-both-catalogs-off-btrfs.md), **found by** its fixer. Script: `e2e/bugs/recovery/pin-ends-with-both-catalogs-and-no-place-for-a-copy.sh`.

A `directory` source couldn't write beside its snapshots, and `catalog_copy` wasn't set. `source.dir` and all catalog nodes were then lost together, and every pin ended, against PIN1.
On btrfs and ZFS the same befell evacuated pins, if the copy had no dataset or no room.

**Cause.** Running jobs know files by inode numbers that depend on all earlier snapshots, so no walk can give them again. An evacuated pin has no snapshot to walk.

**Fix.** The source says that it has no copy, and the leader appoints two stores as *reserves* (`meta/replica/reserve.go`, `reserves.go`). Each runs a mirror's code without its listings, and takes the trees
from the catalog nodes, so nothing more crosses the link and there is no new format. Every store's witness file names them. After the loss the leader asks the source whether a reserve's trees are its own,
fetches them, and lends them to the source as in any recovery. Only catalog nodes may ask a reserve, and stores could already list every name.

Stores that return late showed two more faults (`e2e/bugs/pins/both-catalogs-lost-and-the-reserves-are-late.sh`):

1. An agent handed its pin back before any store had spoken, and the leader ended it for want of a tree. Such a pin now waits for one pin lifetime.
2. The source, which had begun again, called the pin's bytes gone, and the read never returned. It now answers that it can't tell (`mayRegainLocked`).

**Cost,** only while the source has no copy. Two stores give about 60 bytes an entry, charged to their capacity and limited to a quarter of it, and the memory of a transfer. A snapshot is published once a reserve
has it, which adds one transfer within the site. That wait ends after 10 s, and isn't repeated until a reserve has caught up. A pin whose tree is really lost waits, where it got `ESTALE` at once.

**Limits.** A tree is safe only once a reserve has it, which at first takes a whole copy. An evacuated snapshot [stays until then](evacuation-outruns-the-reserves.md). A store that is also a catalog node shares its disk, so it is [the last choice](pin-ends-with-both-catalogs-and-no-reserves.md).
Losing the reserves too is [still open](restore-is-missed-without-a-place-for-a-copy.md).

**Tried and undone, earlier:** numbers that depend on one snapshot alone. On a copy of 20,001 files, the first snapshot after the change gave all of them new stubs, so an upgrade would send every file again.

| Not built | Why |
|---|---|
| Publishing nothing without a copy | It would stop sites that follow `.zfs/snapshot` or a filer as d25255d's manual says |
| A copy beside `source.dir` | That is usually on the same disk |
| Sending the source's own copy to the stores | Each table would cross the link, and again after each compaction |

**Tests.** `node.TestAnEvacuatedPinOutlivesBothCatalogsWithoutACopyAtTheSource`, `node.TestReserves…`, and `meta/replica/reserves_test.go`.
