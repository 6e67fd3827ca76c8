# A read gets no answer after the source has lost its catalog

Found by a developer, when `node.TestTheSourceRecoversItsPlace/no_catalog` failed once in CI, under `-race`. Its log was lost.

The source had recovered its catalog and published the next snapshot. Reads of pinned files then had no answer within the read timeout. No bytes were wrong.

**What the time shows.** The case took 366 s: four waves of 32 readers, at 90 s each. So 97 to 128 files hung for good, and only the first job has that many cold ones, 203.
That is one store's half of them, at a store that went on sending heartbeats, since readers leave a silent one within seconds.

**The likely cause** is [a circle of forwarded requests](stores-forward-in-a-circle.md), which gives just that picture, and is fixed. It isn't proved:
the circle needs a store whose list of stores is some seconds old, and nothing shows that one was. The link's sessions and the disk's writers were read for another way to hang one store, without result.

**Tried.** The case passed 88 times under `-race`, at a load of about 160. A variant with random round trips and waits passed about 200 times,
over half of them with the whole process paused for up to 17 s around the recovery.

The test's limits are unchanged. A failed read now prints each node's report.
