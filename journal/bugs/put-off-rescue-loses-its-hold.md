# A rescue that is put off loses the hold that it needs

**Found by** a tester of the core, in a random run of restores and wipes. Within one pin lifetime, the catalog nodes and `source.dir` were each lost or restored several times, never together.
When the grace ended, an evacuated pin gave `EIO`, and `status` said that its hold was broken. Nobody had broken one.

**Promise.** A live pin stays readable (PIN1), and no evacuated file is lost after a restore or wipe (CAT8).

**Cause.** A loss of `source.dir` during a grace leaves holds that the catalog doesn't know. While there are any, `unheldLocked` in `internal/source/rescue.go` asks for no rescue, so a pin that comes back
on its own snapshot stays there. After the site loses the tree of the hold that the pin had reached, and `source.dir` is lost again, that hold is unknown too.
`settleDoubtsLocked` in `holds.go` releases it with the rest, and `standIn` picks a later one, which lacks the files that changed between the two. The script fails on d25255d too.

**Fix.** The copy of the catalog beside the holds has the tree of that hold, and stays while a rescue may be due. A recovery restored it first only if there were several destinations. On btrfs and ZFS it now always does (`borrowCatalog`),
so the hold keeps its number and stands in for the pin's.

**Cost.** A recovery while pins are evacuated first reads that copy from the source's own disk.

A copy that couldn't be written took [a further fix](put-off-rescue-without-a-copy.md).

**Test.** `e2e/bugs/pins/put-off-rescue-loses-its-hold.sh`.
