# A fixed budget turned evacuation off on the directory driver

Found by a tester of the source's holds; K19. Script: `source-holds/hold-budget-stops-evacuation.sh`.

An unknown cost of -1 was never over `hold_budget`. A fixed budget now goes by the fall in free space, as the default does, unless the file system has given figures
within the last minute. Three neighbours were mended with it:

- Free space is measured before a snapshot is offered, so no fall can come before a pinned hold's first sample. The reuse property test squeezes the disk once again.
- A hold that is out of sight keeps its sample, and takes none from the file system under the mount point.
- After breaking a hold for `free_floor`, such a source waits up to two minutes for the site's tool to prune. It used to break one every 2 s. Any source stops waiting for a busy release after ten minutes.

Tests: `TestAFixedBudgetGoesByFreeSpaceWithoutFigures`, `TestTheFloorWaitsForTheSitesToolButNotForABusySnapshot`.
