# Restarting a full store

A run on separate machines lacked six hydrated files after blackouts with full stores, and one restart there evicted 1.3 GB with the
link cut. The checker had never seen it, because its blackout gives the stores room, and excused a loss if any had evicted.

## The causes

Three stores of 16 MiB were filled by a scan beside some shared files, and the link was cut. One run each, on a shared machine.

| Then | Blocks lost | Why |
|---|---|---|
| One store restarts; all do | 135 of 783; 140 of 755 | Stores evict independently, so many blocks have one copy. Repair offered those, and the taker evicted its own single copies |
| One is away until it counts as lost | 228 of 744 | The same, for a third of all copies |
| Everything is read through one store | The read never ended | It kept each block that it took from another, and evicted some that it had yet to serve. Readers do this while stores come up one by one |
| One disk, filled to the mark, is reopened | 809 of 10,709 | The index is in memory until it is flushed, and then counts as used |

Only the first had been suspected. Which of them cost the six files can't be known now; any that ordinary eviction took just before the power went are no fault.

## Options

Only the last was built.

| Way | Verdict |
|---|---|
| Copies wait while the link is down | The loss only moves to a restart with the link up, where a released snapshot can't give the block back |
| Evict only blocks that another store has | That trades one second copy for another, and two stores could each rely on the other |
| Evict only for data from the source, its first copy, evacuated data and a retiring store's | Chosen. A full store refuses repair, and passes other stores' blocks on without keeping them |

So full stores don't regain second copies of old data. A store that is down for over 10 s still has its evacuated data copied again, which may evict: that data can't be fetched again, and the rest can.

## Retiring into full stores

That exception for a retiring store was too wide. It made the others evict for every block that they lacked, though most of those were
on the other holder too, so only copies went to make second ones. Now a first pass finds the blocks that no live holder has, and only
those may evict, on one store. The usual pass follows, and stops at a full store. It costs one more walk of the retiring store's index.

One of three full stores of 16 MiB retired with the link cut. Three runs each, on a shared machine.

| Blocks that the site lost | Evicting for all | Evicting for only copies |
|---|---|---|
| Of 728 to 764 | 199, 200 and 190 | 116, 103 and 124 |
| Of about 620, when the retiring store had no only copy | 108, 99 and 97 | 0, 0 and 0 |

The rest could be saved by evicting second copies first, here and for evacuated data. That wasn't built. A store doesn't know which of its
blocks another still has, and frees whole segments in which both kinds are mixed. It would have to ask about every block of a segment and
write the only copies again, with the cycle in the table above to guard against. What goes now is the oldest unprotected data, which the
next cold reads would have evicted.
