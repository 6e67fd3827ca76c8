# Copies of kept files evict only copies

**Found by** the tester of the stores. In an outage, one store's reboot made the others evict hydrated files.

**Cause.** To mark a block, a store took it whatever that evicted.

**Fix.** While the source doesn't answer, it takes only what fits, and refuses the rest, which the leader tries again. The other way round, a store no longer drops a kept file's second copy to make room.

**Tests.** `TestARuleMakesNoStoreEvictInAnOutage`, and the script.

**Cost.** In an outage, a kept file may stay with one copy.
