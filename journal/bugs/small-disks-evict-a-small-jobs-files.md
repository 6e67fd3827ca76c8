# On a store of small disks, large jobs evict a small job's files

**Found by** the tester of the stores, in one run of three. Script: `e2e/bugs/stores/small-disks-evict-a-small-jobs-files.sh`.

**Cause.** Each disk judged by itself which jobs were light. Neighbouring small files are in one group, and so on one disk. There a job of 4 MB had as much as those with three times that on the store.

**Fix.** A job's size is what it has on all of the store's disks. The limits on what one disk spares still go by what that disk has.

**Test.** `TestALightJobIsSparedThoughOneDiskHasAllOfIt`.

**Cost.** Each eviction of a segment adds up the tallies of all disks. Stores still judge each by itself.
