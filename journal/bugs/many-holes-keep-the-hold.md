# A file with many holes kept its hold (K19)

Found by a tester of the source's holds. Script: `e2e/bugs/source-holds/many-holes-keep-the-hold.sh`.

A pinned file of 4 TiB had 2,000 islands of data. Evacuation began on 3 TB of zeros.

**Cause.** A file's attributes list 512 holes, and every other block was kept.

**Fix.** A longer list would only move the limit. The source now serves *maps*, which are blocks with a bit for each block of the file (`model/block/sparse.go`). Evacuation keeps
a very sparse file's maps and its data, and a store answers a gone block with zeros if its map says so. As maps are blocks, labels, repair and retirement needed no change.

**Cost.** The store's format is now 3. The `directory` driver shows no holes in a copy that it checks by its sums, since a hole punched later would get past them.

**Shown by** `evacuate.TestUnlistedHolesAreKeptAsMaps`, `store.TestAKeptMapAnswersForTheHolesOfItsFile`, `driver.TestAMapShowsEveryBlockWithData`.
