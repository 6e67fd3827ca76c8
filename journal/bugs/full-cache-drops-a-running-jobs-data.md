# A full cache dropped a running job's data

The tester of the read path found it. Another job streamed while it computed.

**Cause.** A job counted as ended once others had read half the capacity, or when any view of its pin closed.

**Fix.** It runs for as long as its pin has an open view on the worker.

**Test.** `TestAStreamDisplacesNothingOfAJobThatRests`.

**Cost.** An idle `mount`'s data makes way only for blocks that are wanted a second time, or after 32 laps of the cache.
