# Leads on the directory driver: long writes, wrong clocks, and links of size 0

A tester of the source's answers found these by reading.

| Lead | Cause | Fix | Test in `directory` |
|---|---|---|---|
| A write that lasts over ten minutes across a snapshot keeps its stub | One `write` sets the ctime only at its start, and btrfs takes snapshots in the middle of one | Files with extents from the older snapshot's transaction on are compared too | `TestAWriteThatLastsIsNoticed` |
| K5: a stalled direct write lands in the site's snapshot | See [stalled-direct-write](stalled-direct-write.md) | The driver takes the same locks before its walk | None of its own |
| A ctime in the future turns off the guard | Ages were cut to the present, so all were equal | Such ctimes are left out | `TestTheClockDoesNotUpsetTheOrder` |
| The clock steps back | Ages are times | Snapshots of one btrfs subvolume go by transaction. Elsewhere the last age stands while a file has it | The same |
| A link's size is 0 | Some file systems say so | It is the target's length | `TestALinksSizeIsThatOfItsTarget` |

The first two need root, and cost a pass over the snapshot's inodes. After a step back, other snapshots may still be refused until the clock has caught up, and `status` says so.
