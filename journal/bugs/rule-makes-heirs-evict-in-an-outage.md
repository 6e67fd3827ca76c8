# A rule makes heirs evict in an outage

**Found by** the tester of the stores. `retire` said that it waited so as not to evict, but the heirs had evicted only copies.

**Cause.** A retirement has all rules marked again, and [marking evicted](kept-copies-evict-only-copies.md).

**Fix.** The same.

**Tests.** `TestARuleMakesNoStoreEvictInAnOutage`, and the script.

**Cost.** None.
