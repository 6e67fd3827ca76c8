# Reserves whose disks hang keep the source's holds

**Replaced:** [the reserves are deleted](../no-reserves.md), with their scripts and tests.

**Found by** a developer, from a lead. Script: `e2e/bugs/stores/hung-reserves-keep-the-holds.sh`.
The source had no copy of its catalog. With one reserve's disk frozen, an evacuated snapshot's hold went in 7 s. With both frozen it stayed for about 6 minutes, and a larger tree waits longer.

**Cause.** A transfer onto a hung disk never fails, so the reserve counted as at work until [its time was up](evacuation-outruns-the-reserves.md). By the code it was never replaced either, since that takes silence or a failure.

**Fix.** A reserve says that it is failing while its store has found the disk stuck. Releases then stop waiting after 10 s, and another store takes its place after 5 minutes, as for one that is dead.

**Rejected.** Replacing any reserve whose time is up. On a site whose transfers are merely slow, none would ever finish.

**Cost.** If both reserves' disks stall for over 16 s, a hold can go before either has its tree. A store that is asked to write nothing doesn't notice a frozen disk.

**Tests.** `replica.TestAReserveWhoseDiskHangsSaysThatItIsFailing` and `store.TestReadsGoRoundADiskThatStalls`.
