# A restart forgets a rescan

**Found by** a tester, by reading. It was not shown on the running system.

`verify --listing` orders a full scan if the catalog differs from the file system. That order was only in memory, so after a restart during the scan, later diffs would build on the wrong tree.

**Fix.** The file `rescan` in `source.dir` keeps the order until the scan has ended.

**Test.** `TestAnUnfinishedRescanStaysOnRecord`.
