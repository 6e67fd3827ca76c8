# A busy process's read-ahead holds up hydrated bytes

**Found by** a tester of the clients. With the link cut, one process advised a range with a hydrated block and a cold one, and then spun. Another still waited for a hydrated page of that range after 20 s. It got the page when the first one slept instead.

**Promise.** With the link cut, hydrated reads go on, and wait behind no read-ahead.

**Cause.** A request is shed only if its thread sleeps outside FUSE, or has two later requests (`internal/worker/fusefs/waiting.go:141`). `outsideFUSE` is false for a thread that runs, however long it has.

**Script.** `e2e/bugs/crowd/busy-rank-holds-hydrated-bytes.sh`. d25255d has it too.

**Fix.** A read is also taken for read-ahead once its thread has used 50 ms of a core since it fell due. A thread that waits for the answer uses none. **Test:** `TestTheReadAheadOfAThreadThatSpinsIsShed`.
