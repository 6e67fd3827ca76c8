# A read gets no answer after the source has lost its catalog

Found by a developer, when `node.TestTheSourceRecoversItsPlace/no_catalog` failed once in CI, under `-race`. Its log was lost.

The source had recovered its catalog and published the next snapshot. Reads of pinned files then had no answer within the read timeout. No bytes were wrong.

**What the time shows.** The case took 366 s: four waves of 32 readers, at 90 s each. So 97 to 128 files hung for good, and only the first job has that many cold ones, 203.
That is one store's half of them, at a store that went on sending heartbeats, since readers leave a silent one within seconds.
A hang of all reads, from about half way through that job, would take as long.

**The cause is unknown.** [A circle of forwarded requests](stores-forward-in-a-circle.md), which is fixed, was thought likely. To try that, the case ran with that fix taken out, and with one store's list of stores held back:

| The list lacks the store itself | Reads that hang | Waves |
|---|---|---|
| Until 3 s after the reads begin | 32 | 1 |
| For good | 106 | 4 |
| For good, with the fix | 0 | 0 |

So a list that is some seconds old doesn't explain it. The list would have had to stay old for 270 s, beside the site's only catalog node, and reading the code showed no way to that.
Nor is it a source in doubt about the older snapshots: only 62 of the job's files differ from the newest. The link's sessions and windows, and the disk's writers, were read twice for another way to hang one store, without result.

**Tried.** The case passed 88 times under `-race`, at a load of about 160. A variant with random round trips and waits passed about 200 times,
over half of them with the whole process paused for up to 17 s around the recovery.

The test's limits are unchanged. A failed read now prints each node's report.

**A second attempt** used the code as it was when it failed, under `-race`. The case passed 240 times, and a loop of 312 recoveries did too.
Reading the link's queue, the direct connections, the stores' flights and the site's revisions showed no way to it.

The count of waves is less sure than it seemed: a case's time includes its wait for one of eight clusters. With the source made to doubt its older snapshots, 56 reads hung, in two waves.
So that cause fits too, if the case waited three minutes for its turn. A failed read now prints the source's report as well.

The cause is still unknown, but [a fetch that stalls is now logged and made again](../stalled-fetches.md). That bounds the wait if the source lost the requests or hung in their reads.
`e2e/bugs/source-holds/read-hangs-after-a-lost-catalog.sh` runs the steps on real processes, and held for 25 rounds. The Go test is not marked as expected to fail, since that would hide the next sighting.
