# Full stores never finish moving their blocks

**Found by** the tester of upgrades, as a lead. After an upgrade from c593eaaa, none of four full stores ended its move. Reads cost a hop for good.

**Cause.** A store dropped a block only once both new holders had it. On full stores many blocks have one copy, so the move needed more room than it freed, and filled every store's slack.

**Fix.** Each old copy becomes one new one. The former owner gives its copy to the new owner, and the other store to the other holder. Missing second copies are left to repair, which runs again once all have moved.

**Tests.** `TestAMoveMakesAsManyCopiesAsItFrees`, `TestBlocksThatHadOneCopyGetTheSecondAfterTheMove`, and the script. A Go test of the whole move on full stores of 11 MB
didn't end once under load, and wasn't kept. Their slack is less than a segment.

**Cost.** A block that had one copy keeps one until then. A full store that is due over about 2% more than it has still can't take it, since nothing is evicted for the move: those blocks stay
where they are until it evicts. Stores of a few hundred files are that uneven.
