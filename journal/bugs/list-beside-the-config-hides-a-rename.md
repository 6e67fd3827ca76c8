# A list beside the config hides a rename

**Found by** a tester of the drivers. Script: `e2e/bugs/upgrade/list-beside-the-config-hides-a-rename.sh`.

A source had its config in the directory of its plain copies, and no place for a copy of its catalog. A copy was renamed into place during an upgrade, from either release.
The source refused it as half made, and `status` named it. Its name had no time, against the manual.

**The promise.** At each interval the driver adopts the newest match ([drivers](../../docs/drivers.md#directory)).

**Cause**, by reading. `Shelter` in `internal/source/driver/directory/shelter.go` writes the lists of places and of origins beside the config, before the first look at the matches.
That changes the directory's mtime, which showed the rename.

Open.
