# A read-only view made a half-made copy a snapshot

Found by a tester of the source's answers. Plain copies behind a read-only bind mount named `.snapshots` were trusted for that name, and so neither tested nor checksummed.

A match is now a snapshot only if a read-only subvolume, or a whole file system that is read-only in both its mount and its superblock, begins at or below the first wildcard. Names count only on the file systems that
give them a meaning.

Test: `directory.TestAReadOnlyViewMakesNoCopyASnapshot`. Cost: directories that share one read-only disk are plain copies.

Script: `e2e/bugs/source-answers/read-only-mount-trusts-half-copy.sh`.

The script now shows the copies one directory down. The parent of `.snapshots` counts as the tree, and a source refuses a second place inside it, where the lab had put its own.
