# A deleted snapshot stops the taker's rounds

Found by the tester of the source's machines. The site deleted a copy after its adoption, before a reader had its tree. No snapshot came after that. ca881442 goes on.

**Promise.** If the newest hold is deleted, another is taken at once.

**Cause.** `AwaitReader` waits until a reader reports that number, but a reader reports only held snapshots. The wait is part of the round.

**Test.** `e2e/bugs/machines/deleted-snapshot-stops-the-takers-rounds.sh`.

Open.
