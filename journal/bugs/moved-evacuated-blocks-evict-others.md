# Moved evacuated blocks evict others

**Found** in a second reading of `full-stores-regroup.sh`. Upgrading five full stores of c593eaaa with 20 MiB of evacuated files cost 22 MB of hydrated blocks, and 15 MB at ca881442.

**Cause.** The guess was the move. A trace of every write showed that it was repair. A store that awaits its upgrade can't show its copies, and the site doesn't yet know which kernel it runs on.
So it passed for the only other machine, and was to get a copy of every block. After 10 s it would have passed for lost, with the same effect.

The move had a fault too. It kept the old copies until all stores were done, and their frames for good. So evacuated data took twice its room, which cold reads then made up by evicting.

**Fix.** While the site lists a store of an earlier protocol, repair waits for up to five minutes. An evacuated block's old copies go as soon as both new ones are proved.

**Tests.** `TestNoEvacuatedBlockIsReplacedForAStoreThatAwaitsItsUpgrade`, `TestMovedEvacuatedBlocksLeaveTheirFormerStores`, and the script.
`full-stores-regroup.sh` allowed 60 MiB, and now allows only what its cold reads evict.

**Cost.** If a store dies during that upgrade, its evacuated data is replaced after five minutes, not 10 s. One that is upgraded later than that still costs evictions.
Stores also wait that long while they can't enrol, and `status` then calls their evacuated data unchecked.
