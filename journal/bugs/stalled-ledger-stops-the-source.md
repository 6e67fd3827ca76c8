# A stalled ledger stopped the source

**Found by** the tester of the core. Script: `e2e/bugs/source/stalled-ledger-stops-the-source.sh`.

Writes to the disk of `source.dir` stalled, and a job started. The source still served reads, but answered no destination and no operator. `status` blamed the link.
The pin wasn't evacuated within `kept_for`, so the job got `EIO` once the site had pruned its snapshot.

**Cause.** The ledger is written under the daemon's lock, and nothing limited that wait.

**Fix.** A write is given up after 10 s, and later ones fail at once until it has ended. The source then goes on as on a full disk, and `status` names the ledger. A write that ends late still counts.

**Test.** `TestAStalledWriteIsWaitedForOnce`, and the script.

**Cost.** While each write takes over 10 s, a snapshot is offered only when the pins stay the same for that long.

**Left.** The driver's state has no such limit, so releases can wait for that disk. So can the list of destinations, if a new one or a retirement is the first write to meet the stall.
