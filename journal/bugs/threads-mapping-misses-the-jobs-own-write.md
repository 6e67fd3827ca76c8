# A thread's mapping missed the job's own write

- **Found by** the tester of clients and connectors.
- **How it showed.** After the main thread had left with `pthread_exit`, a mapped file could be written, and the mapping kept the old bytes.
- **Cause.** Only each process's first thread was asked for its mappings.
- **Fix.** If that has ended, another is.
- **Test.** `TestALayerAnswersAsTheSourceWould` and `e2e/bugs/layers/threads-mapping-misses-the-jobs-own-write.sh`.
- **Cost.** None.
