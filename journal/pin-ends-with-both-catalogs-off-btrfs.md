# Off btrfs, a pin can end when both sites lose their catalogs

What is left of K10, **found by** reading. `e2e/bugs/remaining/pin-ends-with-both-catalogs-off-btrfs.sh` shows it for the `directory` driver. For ZFS it is known only from the code.

`source.dir` and all catalog nodes are lost together. Every pin of a `directory` source ends, since that driver's record of its holds and file ids was in those two places. So does an evacuated pin on ZFS,
which has no snapshot to list. Their views get `ESTALE`, which breaks PIN1.

[The fix for btrfs](evacuated-pin-ends-with-both-catalogs.md) needs a place for files beside the holds, and these drivers have none: they write nothing into the site's file system.
On ZFS, a dataset of the source's own could be that place, as `driver.Sheltering`. For `directory`, the copy would have to be on the stores. Neither was tried.

Open.
