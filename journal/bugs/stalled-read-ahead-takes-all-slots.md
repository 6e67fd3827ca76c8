# Read-ahead of threads in direct reads took all slots (K25)

Found by a tester of the clients. With the link cut, 1,100 threads each advised one file and read another with `O_DIRECT`. The agent fails stalled read-ahead only when it
can prove that no thread waits for that very request, and its proof needed two later requests.

A direct read names a lock owner, which read-ahead never does. A thread that waits for such a read, or for any request that is no read, can be waiting for no other. So
all its other reads may be failed. Direct reads also no longer count as taking slots. `TestReadAheadOfThreadsInDirectReadsIsShed` shows it. The length of a request was
not used as proof, as a kernel with large folios may ask for many pages while a thread waits.

Script: `e2e/bugs/clients/stalled-read-ahead-takes-all-slots.sh`.
