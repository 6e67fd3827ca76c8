# Off btrfs, a pin could end when both sites lost their catalogs

The rest of K10, **found by** reading. `source.dir` and all catalog nodes were lost together. Every pin of a `directory` source ended, and so did an evacuated pin on ZFS. Their views got `ESTALE`.

**Cause.** The `directory` driver's file ids were in those two places alone, and an evacuated pin has no snapshot to list. [The fix for btrfs](evacuated-pin-ends-with-both-catalogs.md) needs a place for files beside the holds.

**Fix.** Both drivers now have one. On ZFS it is a dataset of the source's own, under the tree's key, and mounted nowhere. The `directory` driver makes a hidden directory beside the matches, or in `catalog_copy`. Its copy
is brought up to date before each offer, and after a restore the driver holds each of its snapshots again. A source that can't write there is [still at risk](pin-ends-with-both-catalogs-and-no-place-for-a-copy.md).

The first version failed the script one time in seven. It offered the restored head before the stores had told the new catalog node of its pins, and a lone node can't go back for an older tree. A source that has restored
its copy, on any driver, now waits for the witnesses. One that finds a copy and no catalog also tells the node that its name has been used, or the node would take itself for a new site (`source.TestARestoredCatalogWaitsForTheWitnessesOfPins`).

**Cost.** For `directory`, about 60 bytes an entry on the site's file system, and each snapshot waits for a second write of its tables. A source that doesn't own the parent can't put back its mtime after making that directory, which then counts as a prune, once.

**Test.** `source.TestADirectorySourcesPinsOutliveBothCatalogs`, `zfs.TestAnEvacuatedPinOutlivesBothCatalogs`, each driver's `TestTheShelter…`, and `e2e/bugs/recovery/pin-ends-with-both-catalogs-off-btrfs.sh`.
