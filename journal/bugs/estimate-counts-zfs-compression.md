# `estimate` counted compressed bytes

**Found by** a tester of Slurm and warming. On ZFS with compression, 10 MB of text was given as 814 KB.

**Cause.** `st_blocks` stood in for a file's bytes without its holes.

**Fix.** A file's bytes are its size less the holes that the tree lists, and each block's share is exact. The cost: holes that aren't listed now count as bytes. `st_blocks` can't tell
them from compression, and their blocks are fetched. Sums stop at the largest number, which a few such files could pass.

**Test.** `TestTheBlocksOfAFileAddUpToItsBytes`, and `e2e/bugs/slurm/estimate-counts-zfs-compression.sh`.
