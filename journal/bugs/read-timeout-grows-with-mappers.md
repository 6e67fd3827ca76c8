# Processes that map one page still time out one after another

**Found by** a tester of the clients. With the link cut, 16 processes touched a mapping of one cold file under `--read-timeout 1s`. The last got `SIGBUS` after 36 s. At Slurm's default of 30 minutes, 16 ranks that load one library would keep their node for 18 hours.

**Promise.** `--read-timeout` takes about twice its time, however many read one file.

**Cause.** The [census](read-timeout-grows-with-readers.md) shortens only a thread's first request: `take` forgets the thread (`internal/worker/fusefs/read.go:26`). A page fault asks up to three times, and without a signal
pending (`retry.go:97`) each further request holds the page for a whole timeout.

**Script.** `e2e/bugs/clients/read-timeout-grows-with-mappers.sh`. d25255d has it too.

**Fix.** A thread that the census has seen in one page fault for a whole timeout is now excused for all three of that fault's requests (`census.excuse`). The 16 processes fail within 4 s. **Test:** `TestMappersOfOnePageShareTheirTimeouts`.

**Cost.** A program that catches that `SIGBUS`, and repeats the very same access, may get its second one without a wait.
