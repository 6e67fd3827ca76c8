# Holes

One changed byte in a sparse file of 100 TiB made 419 million blocks due for evacuation. Each is only a header of 52 bytes, but each is asked for, read, synced twice and labelled.

| Option | |
|---|---|
| Ask the source for the holes when evacuating, and keep a map in the stores | A new kind of stored thing, with its own copies and repair, and views still couldn't answer `SEEK_HOLE`. Not built |
| List the holes in the entry | Chosen. The tree is already replicated, checked and kept for as long as a pin |

A view must never ask for a block that evacuation left out. The two read different snapshots' entries for one stub, and a file's holes can differ between those, after
deduplication or an upgrade. So the list is inherited with the content version, and a later report is ignored.

The driver asks `lseek`, and only of files whose block count is 256 KiB short of their size. Gaps between btrfs's extent items would need no open, but a search can see
a gap that deduplication is about to fill, and that would be zeros for good.

Every name repeats the list and every read goes through it, so it has the 512 longest holes at most. A file with thousands of evenly spread islands therefore still pays for most of its holes.

The `directory` driver lists none: `lseek` has not been checked on the file systems that it is for, and a wrong hole is a wrong answer.

In `TestHolesCostNothing`, a file of 100 TiB with three islands of 1 MiB is evacuated by moving about 3 MiB, and then reads back with the link cut.

[The property test](reuse.md#the-property-test) holds holes against the source's bytes over random histories.
