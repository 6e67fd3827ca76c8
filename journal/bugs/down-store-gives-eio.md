# A store that was only down gave EIO

Found by a tester of the stores. Script: `e2e/bugs/stores/down-store-gives-eio.sh`.

One store was down while another's disk was replaced. Up to 28 of 60 evacuated files gave `EIO`, and read once it was back.

**Cause.** A search gave up on one silent store after 10 s, as if the other copy must exist.

**Fix.** A block is gone only when every store has answered, in two searches in a row, since one may cross with a hand-over. `status` names the store that reads wait for.
Repair doesn't wait with them: it labels what it gets, and reports the rest.

**Cost.** While a store is down, a read under a broken hold waits in place of failing, until the store is back or retired.

**Shown by** `store.TestNothingIsGoneWhileAStoreThatMayHaveItIsDown`, `store.TestRetiringADeadStoreEndsTheWaitForIt`.
