# Look-ahead fetched holes

Found by a tester of the clients. Beside 40 sparse files, the source read 2,560 MiB for look-ahead where 11 would do. A fill kept each file's stub and dropped its holes.

[The fill's iterator](region-fill-takes-gigabytes.md) now leaves them out. `TestAFillLeavesOutHoles` shows it. [Feeds](feed-waits-for-holes.md) had the same mistake.

Script: `e2e/bugs/clients/look-ahead-fetches-holes.sh`.
