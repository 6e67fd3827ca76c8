# An upgraded node's later write loses

- **Found by** the second tester of the [order of changes](../order-of-changes.md).
- **How it shows.** A job of two nodes runs through the upgrade from ca881442, and the earlier of their writes is kept.
- **Cause.** By reading: a layer of that release doesn't name its run, so the nodes pass for two jobs.
- **Test.** `e2e/bugs/layers/upgraded-nodes-later-write-loses.sh`.

Open, and no fix was tried. The script shows it only in some runs.
