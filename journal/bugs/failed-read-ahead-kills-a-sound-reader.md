# Failed read-ahead killed a sound reader

The tester of suspected bugs found it. On crowded cores, programs that advised a page of a lost file and touched a sound one got `SIGBUS`.

**Cause.** `awaited` gave the thread's own request 5 ms to join the waiting calls. One that is served from memory never joins, and can take longer.

**Fix.** Each worker shows whose request it has in hand. `awaitArrivals` follows the thread's requests from the kernel's queue through those hands. A fault also counts only if its process may map the file.

**Test.** `TestFailedReadAheadHarmsNoReaderWhoseOwnRequestIsSlow`.

**Cost.** One `gettid` for each request.
