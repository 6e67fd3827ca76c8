# Two stores, one dead, and no link

K27, shown by a tester of restores. After a restart no job started, since most of two stores is both. The leader now notices at once that a store has gone, and the
other becomes the only voter. The scheme is in [head-without-witnesses.md](../head-without-witnesses.md). The test is `control.TestOneOfTwoStoresGoesOnAlone`.

Script: `e2e/bugs/recovery/two-stores-one-dead-offline.sh`.
