# An upgraded job's `chmod` is lost

- **Found by** the second tester of the [order of changes](../order-of-changes.md).
- **How it shows.** A job of two nodes runs through the upgrade from ca881442. One closes a directory, the other writes in it, and it is kept open.
- **Cause.** A baseline of format 1 has no modes, so each changed directory is in doubt, and yields to any other layer.
- **Test.** `e2e/bugs/layers/upgraded-jobs-chmod-is-lost.sh`.

Open, and no fix was tried.
