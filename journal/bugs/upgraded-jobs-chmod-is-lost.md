# An upgraded job's `chmod` is lost

- **Found by** the second tester of the [order of changes](../order-of-changes.md).
- **How it showed.** A job of two nodes runs through the upgrade from ca881442. One closes a directory, the other writes in it, and it is kept open.
- **Cause.** A baseline of format 1 has no modes, so each changed directory is in doubt. It yielded to any other layer.
- **Fix.** A directory in doubt whose style differs from another layer's is a dispute, unless that layer's `chmod` is surely later. `DIR` gets what both allow, the job fails, and its layer stays.
- **Test.** `TestAnEarlierReleasesChmodOfADirectoryIsNotLostInSilence` and `e2e/bugs/layers/upgraded-jobs-chmod-is-lost.sh`.
- **Cost.** A job that only wrote in a directory fails too if another changed its mode meanwhile, and it ran through that upgrade or its view didn't answer its copy.
