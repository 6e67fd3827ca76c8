# `warm` succeeded with files cold

**Found by** a tester of Slurm and warming. On stores full of other jobs' files, a `warm` of 60% of `room_bytes` exited 0, and a fifth of it was already evicted.

**Cause.** `warm` judged by a sum of capacities made beforehand. No such sum can be right: stores protect shared blocks, differ in size, share their disks and take other jobs' reads meanwhile.

**Fix.** A warm now ends with an estimate of the same paths in the same views. What no store has is `cold_bytes`, and gives status 1. The command sends its targets twice for that, and
keeps a list in an unlinked file of the user's, so the agent still keeps none. Keeping the selections in the agent was rejected, as a list has any length. The cost is one more walk
of the listings, and one call to each store for each 16,384 files. A warm that is larger than the stores now exits 1, where it only warned.

**Test.** `TestWarmFailsIfTheStoresKeptOnlyAPart`, and `e2e/bugs/slurm/warm-pushes-out-its-own-start.sh`.
