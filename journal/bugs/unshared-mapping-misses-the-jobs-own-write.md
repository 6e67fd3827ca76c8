# A mapping missed the job's own write after an `unshare`

- **Found by** the tester of clients and connectors.
- **How it showed.** A process mapped a file, took a mount namespace of its own and wrote the file. The mapping kept the old bytes.
- **Cause.** The mapping's mount was looked for in the process's table, which has only copies of the old mounts.
- **Fix.** A mapping with the layer's device counts too.
- **Test.** `TestALayerAnswersAsTheSourceWould` and `e2e/bugs/layers/unshared-mapping-misses-the-jobs-own-write.sh`.
- **Cost.** None.
