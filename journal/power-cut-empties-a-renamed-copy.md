# A power cut empties a renamed copy

**Found by** a tester of the core. Script: `e2e/bugs/drivers/power-cut-empties-a-renamed-copy.sh`.

The manual's command made a plain copy on ext4, and the power was cut before the source's next look. The rename had reached the disk, and the contents hadn't.
The source published that copy. A job read four files of 1 MiB as empty, with no error, and `status` had no problem. By default ext4 is in that state from about 5 s to 30 s after a write.

**The promise.** The source publishes only what it knows to be whole ([failures](../docs/failures.md#when-new-snapshots-wait)).

**Cause.** The command in `docs/drivers.md` doesn't sync the copy before it renames it. The driver syncs only when it adopts.

Open.
