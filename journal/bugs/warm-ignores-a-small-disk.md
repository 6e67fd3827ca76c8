# `warm` ignored a small disk

**Found by** a tester of Slurm and warming. A store's file system had less room than its `capacity`. `warm` exited 0 with two thirds of its files cold.

**Cause.** As in [warm-pushes-out-its-own-start](warm-pushes-out-its-own-start.md).

**Fix.** The same last look at the stores.

**Test.** `TestWarmFailsIfTheStoresKeptOnlyAPart`, and `e2e/bugs/slurm/warm-ignores-a-small-disk.sh`.
