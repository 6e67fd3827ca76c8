# A backup from before the upgrade vouches for itself

**Found by** a tester of the operator's tools. Three nodes that are each catalog node and store were backed up with `tar` just before the upgrade from d25255d, and restored later with the source down.
A new job got an older snapshot than an earlier one had seen, and `status` named only the source. Once the source is back, the site also returns as `NAME-xxxxxxxx`, since the backup has no id.

**Promise.** No client sees an older snapshot after a newer. The changelog says that a store which was restored with the catalog nodes no longer vouches for them, and only images of whole disks are a known issue.

**Cause.** A `witness.json` of format 1 has no file identity, and always counts as intact (`internal/store/witness/stored.go:76`). The upgrade's steps already ask for the link to be up, so it could count as restored.

d25255d takes every such backup for sound. Script: `e2e/bugs/upgrade/backup-from-before-vouches-for-itself.sh`.

Open.
