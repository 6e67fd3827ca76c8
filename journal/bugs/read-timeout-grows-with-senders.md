# Processes that write out one mapping time out one after another

**Found by** a tester of the clients, after [the fix for plain faults](read-timeout-grows-with-mappers.md). With the link cut, 16 processes passed a mapping of one cold file to `write` under `--read-timeout 1s`. The last failed after 20 s.

**Promise.** `--read-timeout` takes about twice its time, however many read one file.

**Cause.** A thread is excused for more than one request only if it is `faulting` (`internal/worker/fusefs/census.go:82`). A fault inside a system call shows as that call, and asks again too.

**Script.** `e2e/bugs/clients/read-timeout-grows-with-senders.sh`. d25255d has it too.

**Fix.** A thread in a system call is excused as often. Its count of finished reads and writes tells one such call from the next. **Test:** `TestMappersOfOnePageShareTheirTimeouts`.
