# A power cut empties a renamed copy

**Found by** a tester of the core. Script: `e2e/bugs/drivers/power-cut-empties-a-renamed-copy.sh`.

The manual's command made a plain copy on ext4, and the power was cut before the source's next look. The rename had reached the disk, and the contents hadn't.
The source published that copy. A job read four files of 1 MiB as empty, with no error, and `status` had no problem. By default ext4 is in that state from about 5 s to 30 s after a write.

**The promise.** The source publishes only what it knows to be whole ([failures](../../docs/failures.md#when-new-snapshots-wait)).

**Cause.** The command in `docs/drivers.md` doesn't sync the copy before it renames it. The driver syncs only when it adopts.

**Fix.** The command syncs before it renames. For copies made without that, the driver also refuses one that was renamed before the source started, if a file has the last copy's mtime and is shorter.

Without the `sync`, a cut that shortens only new or changed files still passes. The disk is then the same as for a whole copy of such short files, so no driver can tell.

**Tests.** `directory.TestACopyThatAPowerCutShortenedIsNotAdopted`, and the script, which takes the command from the manual.

**Cost.** A sync for each copy. If a file did shrink and keep its mtime while the source was down, that one copy waits for another rename, and `status` names the file.
