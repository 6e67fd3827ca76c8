# Second copies evict a small job's files

**Found by** the tester of the whole system under load. Where a large pass reached a store as second copies, a small job lost that store's share of its files. `TestAScanOfThreeTimesTheStoresLeavesOtherJobsFiles` failed in 16 of 40 runs for the same reason.

**Cause.** A second copy belonged to no job, and `sparedJobs` neither counted nor spared those. The small job was then the heaviest.

**Fix.** A put names each frame's job, and whether it is shared, so both stores judge a block alike, also after a refill. Blocks of no running job count among those that make way.

**Tests.** `TestBothCopiesKnowTheirReaders`, `TestALightJobIsSparedAmongManyAndAfterARestart`, and the script. The test above then passed 100 times in a row with the race detector, on six cores that other tests kept busy.

**Cost.** Five more bytes for each frame of a put.
