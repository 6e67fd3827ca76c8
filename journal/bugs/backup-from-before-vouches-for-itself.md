# A backup from before the upgrade vouches for itself

**Found by** a tester of the operator's tools. Three nodes that are each catalog node and store were backed up with `tar` just before the upgrade from d25255d, and restored later with the source down.
A new job got an older snapshot than an earlier one had seen, and `status` named only the source. Once the source is back, the site also returns as `NAME-xxxxxxxx`, since the backup has no id.

**Promise.** No client sees an older snapshot after a newer. The changelog says that a store which was restored with the catalog nodes no longer vouches for them, and only images of whole disks are a known issue.

**Cause.** A `witness.json` of format 1 has no file identity, and always counted as intact. `TestFrozen` asserted so.

**Fix.** It now counts as neither intact nor restored. So the first start on this release waits for every store and for the source, and keeps no holds for a lifetime unless one of them shows a restore.

**Cost.** With the link or a store down during the upgrade, new jobs wait for it, or for `farsnap dismiss --witnesses`.

**Test.** `witness.TestACopyOfFormat1MayBeFromABackup`, and `e2e/bugs/upgrade/backup-from-before-vouches-for-itself.sh`.
