# The catalog's copy takes the source below its floor

**Found by** a tester of the pins. A btrfs source had 35 MB free above its `free_floor`, and a catalog of 48 MB. One pin was evacuated, and the source copied its catalog beside the holds.
That took it below the floor. It kept the copy and broke another job's hold, and that job got `EIO`. Breaking holds doesn't free the copy, so the source stays below the floor while the first pin lives.

**Promise.** No job notices an evacuation (HOLD9, READ2). The copy is meant to give way when space is short.

**Cause.** `index.add` (`catalog/backup/backup.go:106`) allows a quarter of all free space, and knows nothing of the floor. `defendFloor` (`source/space.go:160`) breaks holds, and never removes the copy.
At 800 million entries the copy is about 48 GB.

d25255d doesn't have it, and passes the script.

**Test.** `e2e/bugs/pins/catalogs-copy-breaks-the-floor.sh`.

**Fix.** A save takes at most half of the room above the floor. If the site's own writes then take free space below it, the source removes the copy, and waits 10 s for that space before it breaks a hold.
`backup.TestACopyKeepsOffTheFloor` and `source.TestTheCatalogsCopyGivesWayAtTheFloor` show it.

**Cost.** Near the floor, evacuated pins would end if both sites lost their catalogs. `status` says so.
