# An ended name is free after a wipe

K1, shown by a tester of restores. A late worker got a newer tree under an ended name, since the stores kept only live pins. They now keep the ended names too. The
scheme is in [head-without-witnesses.md](../head-without-witnesses.md). The test is `control.TestWhatWasConfirmedOutlivesTheCatalogNodesDisks`. Names are still
forgotten past 200,000, and Slurm's with the records of their pins.

Script: `e2e/bugs/recovery/ended-name-after-wipe.sh`.
