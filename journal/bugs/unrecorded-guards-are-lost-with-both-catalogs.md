# Guards that couldn't be recorded are lost with both catalogs

**Found by** a tester, in what [an earlier fix](relisted-pin-gets-todays-guards.md) left. `.farsnap-ways.json` was made immutable, and a shared pin's snapshot was taken below a closed directory.
A secret was then removed, and the directory opened. After `source.dir` and the catalog node were lost together, a stranger whom that pin had refused read the secret through it.

**Promise.** Those who join a pin have their own rights as of that snapshot (SEC5, PIN8).

**Cause.** `keptWays` (`internal/source/keptways.go`) only logged a failed write, since a full file system needs new snapshots. A hold that was listed again and had no record got today's ways.
So did all holds if the file was damaged, and on ZFS if the dataset for it couldn't be made or was destroyed. Nothing above the top guards the views of d25255d.

**Fix.** No snapshot is published while the record would leave it more open than it is.

| Driver | The record |
|---|---|
| `btrfs` | The file also has the ways for holds that it doesn't list. If it can't be written, snapshots go on while they have those, or none. Otherwise [an empty file marks it as stale](changed-guards-keep-a-source-full.md), or they wait. A damaged file admits only root |
| `zfs` | A property of the hold's own snapshot, which needs no dataset. A snapshot waits until that is set |

**Test.** `source.TestNoSnapshotIsListedAgainMoreOpenThanItWas`, `TestWaysThatTheDriverKeepsNeedNoShelter`, `zfs.TestAHoldKeepsItsWays`, `e2e/bugs/jobs/unrecorded-guards-are-lost-with-both-catalogs.sh`, and `e2e/bugs/zfs/unrecorded-guards-on-an-encryption-root.sh`.

**Cost.** On a btrfs that takes snapshots but no empty file, changing a closed directory above the tree stops new snapshots. A hold that was opened while the file couldn't be written is closed again if both catalogs are lost.
On ZFS each snapshot takes a `zfs get`, and below a closed directory a `zfs set`. With `follow`, the property stays on the site's snapshot.
